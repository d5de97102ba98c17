"""What kernels are written with: compiling and caching, vector lanes, and threads."""
