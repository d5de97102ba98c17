"""Every feature, timed through each interface that users call, on newly drawn inputs."""
