"""Mutated inputs for every decoder."""
