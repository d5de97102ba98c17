"""C functions for kernels, which call them without the interpreter lock.

Every argument is an integer, such as an address. A system call's result is negative if it failed.
"""

import platform

from graphtide.kernels.c_calls import c_call

# `struct epoll_event` as int32s is the events, then the descriptor. Only x86 packs it.
EVENT_DESCRIPTOR = 1 if platform.machine() == "x86_64" else 2
EPOLL_CTL_MOD = 3


call = c_call(None)  # for one that returns an `int`
clock_gettime = c_call("clock_gettime")
epoll_ctl = c_call("epoll_ctl")
epoll_wait = c_call("epoll_wait")
eventfd_write = c_call("eventfd_write")
errno_location = c_call("__errno_location", 64)
poll = c_call("poll")
read = c_call("read")
recv = c_call("recv")
send = c_call("send")
usleep = c_call("usleep")
write = c_call("write")
writev = c_call("writev")
