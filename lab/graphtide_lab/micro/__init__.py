"""Benchmarks of one part by itself. Each is a program: `python -m graphtide_lab.micro.NAME`."""
