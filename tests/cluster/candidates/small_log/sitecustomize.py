"""If this folder is on PYTHONPATH, the log has room for LOG_ROOM bytes."""

import os
import sys

if "graphtide.node.sequencer" in sys.orig_argv:
    from graphtide.log.sequencer.admission import Admission

    begin = Admission.__init__
    Admission.__init__ = lambda self, _, *more: begin(self, int(os.environ["LOG_ROOM"]), *more)
