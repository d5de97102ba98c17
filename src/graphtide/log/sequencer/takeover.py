"""How long a standby sequencer lets the cuts stay away before it takes over. No I/O, and no clock.

Each takeover has the writers store again all that they had in flight. So where the log is only
slow, a takeover makes the next silence longer. Silence is therefore measured against the gaps
between recent cuts, whoever made them: each needless takeover makes every standby more patient.
Only a takeover shows that it is the log that is slow, and not the sequencer. So without one,
patience grows only a little.
"""

import heapq
import math
from collections import deque

TAKEOVER_S = (0.45, 0.65)  # of silence; drawn at random, so that standbys seldom collide

_USUAL_GAP_S = 0.2  # between cuts. Beyond it, patience grows in proportion
_LONGEST_GAP_S = 5.0  # beyond it, patience grows no more
_UNCONTESTED_GAP_S = 0.5  # nor beyond this without a takeover, which keeps it under 2 s
_REMEMBERED_CUTS = 100  # at most 10 s of a healthy log, and as much longer as it is slower
_FAILOVER_GAPS = 2  # a node may cause one as it goes and one as it returns, in a log that is quick
_WARY_S, _WARY_FOR_S = 2.0, 10.0  # more patience, for so long after being replaced while running


class TakeoverPolicy:
    """One sequencer's, over all its terms and the times between."""

    def __init__(self) -> None:
        self.cut_s = -math.inf  # when it last learned of one
        self._replaced_s = -math.inf
        self._gaps_s = deque([0.0], maxlen=_REMEMBERED_CUTS)

    def note_cut(self, now_s: float, is_uncontested: bool = False) -> None:
        """It has appended a cut, or has read some. Uncontested: no takeover since the last."""
        if math.isfinite(self.cut_s):
            limit_s = max(_UNCONTESTED_GAP_S, *self._gaps_s) if is_uncontested else _LONGEST_GAP_S
            self._gaps_s.append(min(now_s - self.cut_s, limit_s))
        self.cut_s = now_s

    def note_replaced(self, now_s: float) -> None:
        self._replaced_s = now_s

    def allowed_s(self, takeover_s: float, since_s: float) -> float:
        """For a silence that began at `since_s`. In a healthy log it is `takeover_s`."""
        gap_s = heapq.nlargest(_FAILOVER_GAPS + 1, self._gaps_s)[-1]
        is_wary = since_s - self._replaced_s < _WARY_FOR_S
        return max(takeover_s * gap_s / _USUAL_GAP_S, takeover_s + _WARY_S * is_wary)
