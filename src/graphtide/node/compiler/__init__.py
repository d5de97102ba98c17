"""The process that fills the cache of kernels, on several cores, for another that needs them."""
