"""Elementary functions of float64 lanes, with the same bits on every processor.

A system's `exp` differs in its last bit between libraries and instruction sets, and replicas must
agree exactly. So these use only operations that IEEE 754 defines to the bit, in a fixed order. Each
is within a few units in the last place, also near zero, and is finite for any finite argument.
"""

import math

import numpy as np

from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    ROUNDER,
    Lanes,
    absolute,
    convert,
    floating_point,
    maximum,
    minimum,
    multiply_add,
    splat,
    where,
)

_LN2, _LN2_REST, _LOG2_E = 0.6931471805599453, 2.3190468138462996e-17, 1.4426950408889634
_LOWEST, _HIGHEST = -708.0, 709.0  # between them, an exponential is a normal float64
_FRACTION_BITS, _EXPONENT_BIAS = 52, 1023
_ROOT_OF_HALF = math.sqrt(0.5)

# Coefficients, the highest power's first.
_EXP_SERIES = tuple(1 / math.factorial(n) for n in range(13, 0, -1))  # of (exp(r) - 1) / r
_LOG_SERIES = tuple(2 / n for n in range(21, 0, -2))  # of log((1 + s) / (1 - s)) / s, in s * s
# A Chebyshev fit of exp(z * z) * erfc(z) / 2, in (z - 3) / (z + 3), for z up to `_FITTED_TO`.
_TAIL_FIT = (
    2.3915943881349066e-09, 9.776197331251035e-09, -1.334143462586965e-08,
    -1.3866250036067805e-07, -1.4931223443393276e-07, 6.339702918245385e-07,
    1.064649631211846e-06, -3.989282247884426e-06, -6.431271288274758e-06,
    3.2028071787078105e-05, 2.2627741537880093e-05, -0.0002985309411759244,
    0.0003538732159532475, 0.0021345681642838976, -0.012196249659305818,
    0.03583291859905143, -0.07505796825038782, 0.12280190085616476,
    -0.1631167800215186, 0.08950057559069498,
)  # fmt: skip
_FITTED_TO = 6.5


@inline
def _polynomial(coefficients: tuple[float, ...], x: Lanes) -> Lanes:
    total = splat(0.0)
    for coefficient in coefficients:
        total = multiply_add(total, x, splat(coefficient))
    return total


@inline
def _exp_in_parts(x: Lanes) -> tuple[Lanes, Lanes]:
    """A power of two and a fraction, such that exp(x) = power * (1 + fraction)."""
    x = minimum(maximum(x, splat(_LOWEST)), splat(_HIGHEST))
    shifted = multiply_add(x, splat(_LOG2_E), splat(ROUNDER + _EXPONENT_BIAS))
    halvings = splat(ROUNDER + _EXPONENT_BIAS) - shifted
    rest = multiply_add(halvings, splat(_LN2_REST), multiply_add(halvings, splat(_LN2), x))
    power = convert(convert(shifted, np.int64) << splat(_FRACTION_BITS), np.float64)
    return power, rest * _polynomial(_EXP_SERIES, rest)


@inline
def exp(x: Lanes) -> Lanes:
    """It is exactly 1 at 0, and 0 below -708. Beyond 709 it grows no further."""
    power, fraction = _exp_in_parts(x)
    return where(x > splat(_LOWEST), multiply_add(power, fraction, power), splat(0.0))


@inline
def exp_minus_one(x: Lanes) -> Lanes:
    """`exp(x) - 1`."""
    power, fraction = _exp_in_parts(x)
    return multiply_add(power, fraction, power - splat(1.0))


@inline
def log(x: Lanes) -> Lanes:
    """Of positive, normal numbers."""
    bits = convert(x, np.int64)
    exponent = bits - convert(splat(_ROOT_OF_HALF), np.int64) >> splat(_FRACTION_BITS)
    near_one = convert(bits - (exponent << splat(_FRACTION_BITS)), np.float64)
    s = (near_one - splat(1.0)) / (near_one + splat(1.0))
    return multiply_add(floating_point(exponent), splat(_LN2), s * _polynomial(_LOG_SERIES, s * s))


@inline
def log_one_plus(x: Lanes) -> Lanes:
    """`log(1 + x)`, for x above -1."""
    near = x + splat(1.0)
    return log(near) + (x - (near - splat(1.0))) / near


@inline
def tanh(x: Lanes) -> Lanes:
    """The hyperbolic tangent."""
    below = exp_minus_one(absolute(x) * splat(-2.0))
    negative = below / (below + splat(2.0))
    return where(x > splat(0.0), splat(0.0) - negative, negative)


@inline
def sigmoid(x: Lanes) -> Lanes:
    """`1 / (1 + exp(-x))`."""
    small = exp(splat(0.0) - absolute(x))
    return where(x > splat(0.0), splat(1.0), small) / (small + splat(1.0))


@inline
def normal_cdf(x: Lanes) -> Lanes:
    """`(1 + erf(x / sqrt(2))) / 2`. Below 1e-20 it is only of the right order."""
    z = absolute(x) * splat(_ROOT_OF_HALF)
    fitted = minimum(z, splat(_FITTED_TO))
    ratio = _polynomial(_TAIL_FIT, (fitted - splat(3.0)) / (fitted + splat(3.0)))
    tail = ratio * exp(x * x * splat(-0.5))
    return where(x > splat(0.0), splat(1.0) - tail, tail)
