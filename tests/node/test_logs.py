import json
import subprocess
import sys

from graphtide.node.logs import MOST_QUEUED_LINES
from graphtide.system.polling import readable

PROGRAM = """
import logging
from graphtide.node.logs import log_as_json
log_as_json("worker-3", "worker")
try:
    1 / 0
except ZeroDivisionError:
    logging.getLogger("part").critical("two\\n%s", 'lines"', exc_info=True)
"""


def test_an_event_is_one_line_of_json_even_with_a_traceback() -> None:
    (line,) = subprocess.run(
        [sys.executable, "-c", PROGRAM], capture_output=True
    ).stderr.splitlines()
    event = json.loads(line)
    assert (event["level"], event["node"], event["program"]) == ("critical", "worker-3", "worker")
    assert event["message"] == 'two\nlines"' and "ZeroDivisionError" in event["exception"]


FLOOD = """
import logging, sys
from graphtide.node.logs import MOST_QUEUED_LINES, log_as_json
from graphtide.node.startup import crash
log_as_json("worker-3", "worker")
for number in range(2 * MOST_QUEUED_LINES):
    logging.warning("%d", number)
print("it went on", flush=True)
sys.stdin.readline()
crash("its last words", None)
"""


def test_output_that_nobody_takes_holds_up_no_work_and_its_loss_is_reported() -> None:
    patient = f"import graphtide.node.logs as logs; logs.FLUSH_S = 60{FLOOD}"
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", patient], **pipes) as server:
        has_gone_on = readable([server.stdout], 30)
        first = [server.stderr.readline() for _ in range(MOST_QUEUED_LINES)]
        server.stdin.close()
        *messages, last = (json.loads(line)["message"] for line in [*first, *server.stderr])
    assert has_gone_on
    lost = sum(int(each.split()[0]) for each in messages if each.endswith("were lost"))
    assert 0 < lost == 2 * MOST_QUEUED_LINES - sum(map(str.isdigit, messages))
    assert last == "its last words"
