"""If this folder is on PYTHONPATH, the log has room for LOG_ROOM bytes."""

import os
import sys

if "graphtide.node.sequencer" in sys.orig_argv:
    from graphtide.log.sequencer.admission import Admission
    from graphtide.snapshots import holds

    holds.HOLD_LIFE_S = 2.0  # or a command that has ended keeps more than so small a log has
    begin = Admission.__init__
    Admission.__init__ = lambda self, _, *more: begin(self, int(os.environ["LOG_ROOM"]), *more)
