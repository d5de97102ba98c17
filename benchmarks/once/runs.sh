# Source this in a checkout that has a .venv. ROUND counts how often that was done.
HERE=$(dirname "${BASH_SOURCE[0]}")
export PATH=$PWD/.venv/bin:$PATH XDG_CACHE_HOME=$PWD/build/cache COLUMNS=150
mkdir -p build; echo >> build/rounds; ROUND=$(wc -l < build/rounds)
b() {
  local out=$(mktemp -p build) began=$SECONDS words=$* code
  timeout -k 20 -s INT 300 taskset -c "${ON:-0-31}" graphtide-lab bench "$@" --json "$out.json" > "$out" 2>&1
  code=$?
  echo "# ${words##*for 15} rc$code $((SECONDS - began))s ${ON:+paired}"
  if [ -e "$out.json" ]; then python "$HERE/brief.py" "$out.json" 2>&1 | tail -c 800; else tail -c 400 "$out"; fi
}
pair() { ON=0-15 b $1 > build/left & ON=16-31 b $2 > build/right; wait; cat build/left build/right; }
fault() { b steady --shares 4 --replicas 4 --cores 4 --rate 200k --read-rate 1M --seconds 45 --fault worker --fault-for 15 "$@"; }
copies() { timeout -k 20 -s INT 150 python -m graphtide_lab.micro.read_capacity --seconds 10 --copies "$@" 2>&1 | tail -c 200; }
stolen() { awk '/^cpu / { print int($9 / 100) }' /proc/stat; }
w() {
  rm -f build/w.json
  timeout -k 10 240 graphtide-lab windows steady --shares 64 --windows 11 --celebrities 1 --json build/w.json > build/w 2>&1 || tail -c 300 build/w
  python -c '
import json
w = json.load(open("build/w.json"))
print("windows", w["scenario"]["market"]["seed"], w["median_ms"], [round(x["ms"]) for x in w["windows"]], "ns", w["read_ns"], "MiB", w["peak_mib_per_share"], "load", w["load_seconds"], w["checked"], {k: round(v["ms"], 1) for k, v in w["median_phases"].items()})' 2>&1 | tail -c 450
}
y() { timeout 120 graphtide-lab yardstick 64 0.5 257 257 1 > build/y 2>&1; echo "yardstick rc$?"; grep -iE 'celeb|median|error' build/y | tr -s ' ' | cut -c1-50 | tail -n 4; }
