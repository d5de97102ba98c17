"""Finding the worker that holds up its replica, though it is alive, and having it replaced."""
