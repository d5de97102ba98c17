#!/usr/bin/env bash
# One machine's part in a benchmark on many. Run each step on all machines at once, in this order.
# A machine that has nothing to do in a step returns at once. Nothing is started from afar.
#
#   fleet.sh start                     meters, and the nodes or Ray; also on a replaced machine
#   fleet.sh load                      makes the graph from its seed; a run waits until it is served
#   fleet.sh run NAME WORKLOAD [...]   with options of `bench-fleet load`; as often as you like
#   fleet.sh end                       cuts the present run short; it is still judged and checked
#   fleet.sh check                     the answers of all runs; only the load machines need be left
#
# The first load machine prints a line on each run's speed. A run that is begun during another waits
# for it, so the next can be ready. Then copy every machine's $RESULTS to one place, and for each run:
#
#   graphtide-lab bench-fleet report */meter */NAME
#
# The environment says where things are. Hosts are separated by commas, and on Ray are IP addresses.
#
#   HOST                    this machine, which is in one of the next three
#   LOG_HOSTS               three
#   WORKER_HOSTS            the first WORKERS make the graph; those left with no assignment are spares
#   LOAD_HOSTS              they run the clients, the relays and the oracle, and may start late
#   WORKERS, SHARES, SEED   and REPLICAS, if there is more than one
#   SHARES_PER_RELAY        8 by default; with 0, clients read from the workers themselves
#   WORK, RESULTS           folders
#   METERS                  0 where the hosts share a machine, which a meter would measure whole
#   GRAPHTIDE_TOKEN         from `graphtide token --tls`
#   GRAPHTIDE_PLAINTEXT     set it to 1 to run without TLS, with a token from `graphtide token`
#   RAY_PORT                if set, `up --ray` launches the cluster, from the first load machine.
#                           Then `start` prints GRAPHTIDE_LOG and GRAPHTIDE_TOKEN for later steps.
#   RAY_AUTH_TOKEN          with RAY_PORT: from `ray get-auth-token --generate`
set -euo pipefail

SHARES_PER_RELAY=${SHARES_PER_RELAY:-8}
PATIENCE_S=900
REPLICAS=${REPLICAS:-1}

IFS=, read -ra workers <<< "$WORKER_HOSTS"
IFS=, read -ra loads <<< "$LOAD_HOSTS"
kind=log part=0
for n in "${!workers[@]}"; do [[ ${workers[n]} != "$HOST" ]] || kind=worker part=$n; done
for n in "${!loads[@]}"; do [[ ${loads[n]} != "$HOST" ]] || kind=load part=$n; done
[[ $kind != worker ]] || ((part < WORKERS)) || kind=spare
market=(--shares "$SHARES" --seed "$SEED" --scale "${SCALE:-1}")
shape=(--workers "$WORKERS" --replicas "$REPLICAS" --loaders "$WORKERS" --unchecked --timeout $PATIENCE_S)
mkdir -p "$WORK" "$RESULTS/meter"
ulimit -n "$(ulimit -Hn)"
export OPENBLAS_NUM_THREADS=1
if [[ ${RAY_PORT:-} ]]; then
  export RAY_AUTH_MODE=token RAY_AUTH_TOKEN=${RAY_AUTH_TOKEN:?}
else
  export GRAPHTIDE_LOG=$LOG_HOSTS
fi

# in_background NAME COMMAND...: its output goes to $RESULTS/NAME.log.
in_background() { nohup "${@:2}" >> "$RESULTS/$1.log" 2>&1 < /dev/null & }

start_ray() {
  # As docs/deployment.md advises, but for the head's storage: the head is not lost here.
  export RAY_gcs_rpc_server_reconnect_timeout_s=31536000 RAY_health_check_failure_threshold=1000000000
  export RAY_worker_niceness=0 RAY_memory_monitor_refresh_ms=0 RAY_USAGE_STATS_ENABLED=0
  local options=(--node-ip-address "$HOST" --object-store-memory 80000000)
  if [[ $kind == load ]]; then
    options+=(--head --port "$RAY_PORT" --num-cpus 0 --include-dashboard false)
  else
    until (: < "/dev/tcp/${loads[0]}/$RAY_PORT") 2> /dev/null; do sleep 0.5; done
    # With one CPU, a log machine has no room for a worker.
    options+=(--address "${loads[0]}:$RAY_PORT" --num-cpus "$([[ $kind == log ]] && echo 1 || nproc)")
  fi
  ray start "${options[@]}" > "$RESULTS/ray.log" 2>&1
}

up_on_ray() {
  local address=$HOST:$RAY_PORT machines=$((${#workers[@]} + 4)) placed=() n=0
  python -c "
import ray, time
ray.init('$address', logging_level='ERROR')
while len(ray.nodes()) < $machines: time.sleep(0.5)"
  for host in ${LOG_HOSTS//,/ }; do placed+=(--host "log-$((n++))=$host"); done
  [[ ${GRAPHTIDE_PLAINTEXT:-} ]] || placed+=(--tls)
  in_background up graphtide up --ray "$address" --dir "$WORK/cluster" "${placed[@]}" "${shape[@]}"
  until [[ -e $WORK/cluster/loaders.toml ]]; do kill -0 $! && sleep 0.5 || exit 1; done
  sed 's/^log = /GRAPHTIDE_LOG=/; s/^token = /GRAPHTIDE_TOKEN=/; /^plaintext/d' "$WORK/cluster/loaders.toml"
}

start() {
  ((${METERS:-1} == 0)) ||
    in_background meter graphtide-lab bench-fleet meter ${kind/spare/worker} --out "$RESULTS/meter/machine"
  if [[ -z ${RAY_PORT:-} ]]; then
    [[ $kind == load ]] ||
      in_background node graphtide node --role "${kind/spare/worker}" --host "$HOST" --dir "$WORK/node"
  elif [[ $kind == worker || $kind == spare ]]; then  # or a spare would compile them when needed
    in_background kernels python -c "from graphtide.node.worker.warmup import *; compile_all()"
  fi
  if [[ ${RAY_PORT:-} && ($kind != load || $part == 0) ]]; then
    start_ray
    [[ $kind != load ]] || up_on_ray
  fi
}

load() {
  if [[ $kind == worker ]]; then
    graphtide-lab bench-fleet graph "${market[@]}" --part $part --host "$HOST" --scratch "$WORK"
  elif [[ $kind == load ]]; then
    ((SHARES_PER_RELAY)) || return 0
    local relays=$(((SHARES - 1) / SHARES_PER_RELAY / ${#loads[@]} + 1))
    in_background relays graphtide node --role relay --relays $relays --host "$HOST" --dir "$WORK/relays"
  elif [[ -z ${RAY_PORT:-} && $HOST == "${LOG_HOSTS%%,*}" ]]; then
    graphtide init "${shape[@]}"
  fi
}

run() {
  [[ $kind == load ]] || return 0
  # Niced, or the relays beside them wait for a core twice as long as they run.
  in_turn nice graphtide-lab bench-fleet load "${@:2}" "${market[@]}" --workers "$WORKERS" \
    --out "$RESULTS/$1/machine"
}

end() {
  [[ $kind == load ]] || return 0
  grep -qsxz load "/proc/$(< "$WORK/pid")/cmdline" || { echo "no run is going on" >&2 && return 1; }
  kill -USR1 "$(< "$WORK/pid")"
}

check() { [[ $kind != load ]] || in_turn graphtide-lab bench-fleet check; }

# in_turn COMMAND...: as one of the load machines, once their last command has ended.
in_turn() {
  (flock 9 && echo $BASHPID > "$WORK/pid" && exec "$@" --machines "$LOAD_HOSTS" --part $part --state "$WORK/state") 9> "$WORK/turn"
}

case ${1:-} in
  start | load | run | end | check) "$@" ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" && exit 2 ;;
esac
