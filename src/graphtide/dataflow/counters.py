"""How much work a worker has done since it started."""

from dataclasses import dataclass


@dataclass
class Counters:
    """Totals that only rise, except for the last five, which say what is held now."""

    windows: int = 0
    updates: int = 0  # that this worker took from the log and routed
    records: int = 0  # an edge update is one record for each end
    missed_removals: int = 0  # of edges that were not there; each counts at one worker
    too_old_edges: int = 0  # that were dropped as they were written; likewise
    expired_edges: int = 0  # likewise
    rows_sent: int = 0
    rows_received: int = 0
    deltas: int = 0  # one arc's effect on one aggregator
    arcs_scanned: int = 0
    segments_repaired: int = 0  # parts of hubs' lists that were read to find a lost maximum
    cells_searched: int = 0  # of those segments
    outputs: int = 0
    dense_passes: int = 0
    rebuilds: int = 0  # windows that sent every row
    resumptions: int = 0  # windows after an interruption that sent only what peers might lack
    failed_checks: int = 0  # times that a row from a peer showed a mirror to be wrong
    checksum_mismatches: int = 0  # windows refused, as their records were not those of the log
    vertices: int = 0
    arcs: int = 0
    mirrors: int = 0
    hubs: int = 0
    split: int = 0  # hubs whose edges are split among all workers

    @property
    def gathered_rows(self) -> int:
        """Neighbours' rows that windows and audits have read from memory. Reads' folds are not."""
        return self.arcs_scanned + self.cells_searched
