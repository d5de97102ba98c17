"""What the black-box checker's clients send and read. Every row of these graphs is checked.

`social.Workload` is the usual one, and says what the others must offer.
"""

from graphtide_lab.workloads.checked.social import Workload
from graphtide_lab.workloads.checked.timed import TimedWorkload
from graphtide_lab.workloads.checked.typed import TypedWorkload
from graphtide_lab.workloads.checked.witnessed import WitnessedWorkload

WORKLOADS: dict[str, type[Workload]] = {
    "social": Workload,
    "timed": TimedWorkload,
    "typed": TypedWorkload,
    "witnessed": WitnessedWorkload,
}
