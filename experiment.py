"""Runs step N of a plan of RATE:VARIANT entries, and prints its figures and the events of each node."""
import glob, json, os, re, shutil, subprocess, sys, time
root = os.environ.get("ROOT", "/var/tmp")
state_path = root + "/state.json"
state = json.load(open(state_path)) if os.path.exists(state_path) else {"step": 0, "start": time.time(), "rate": 9800}
limit, plan = float(sys.argv[1]), sys.argv[2:]
if state["step"] >= len(plan) or time.time() - state["start"] > limit:
    sys.exit(0)
rate, *variant = plan[state["step"]].split(":")
rate = float(rate)
rate = round(rate * state["rate"], -2) if rate < 10 else rate
state["step"] += 1
json.dump(state, open(state_path, "w"))
trace = root + "/trace"
shutil.rmtree(trace, ignore_errors=True)
os.makedirs(trace)
environment = dict(os.environ, STORESUM_TRACE=trace, GODEBUG="gctrace=1", STORESUM_EARLY_COLLECTION=variant[0])
if "flat" in variant[0]:
    environment["STORESUM_OVERLOAD"] = "off"
flags = os.environ.get("FLAGS", "--preset large --days 100 --fault kill").split()
if "profile" in variant:
    flags += ["--profile-dir", trace, "--profile-duration", "3s"]
run = subprocess.run(["./storesum", "bench", "storm-hour", "--json", "--rate", str(rate), "--cache-dir", root + "/storm"] + flags,
    env=environment, capture_output=True, text=True)
if not run.stdout:
    sys.exit(run.stderr[-1900:])
r = json.loads(run.stdout)
if state["step"] == 1:
    state["rate"] = 6.44 * 10500 / r["page_cpu_ms"]
    json.dump(state, open(state_path, "w"))
lines = open(trace + "/pages").read().split("\n")
origin, pages = int(lines[0]), [tuple(map(int, line.split())) for line in lines[1:] if line]
def get_percentile(first, last, fraction):
    values = sorted(latency for offset, latency in pages if first <= offset < last)
    return values[int(fraction * (len(values) - 1))] if values else -1
out = [f"{rate:g} {variant} " + " ".join(f"{k.replace('_ms','')}={r[k]:g}" for k in "page_rate page_p50_ms page_p99_ms refused_count page_cpu_ms drain_ms visibility_p99_ms runtime_mb generator_cores send_delay_p99_ms shed_handshake_count storm_cpu_s".split())]
out.append("mean " + str(list(r["mean_parts_ms"].values())) + " tail " + str(list(r["tail_parts_ms"].values())) + " " + str(r.get("refusals", [""])[0])[:100])
out.append("p99/0.5s " + " ".join(("|" if t % 5000 == 0 else "") + str(get_percentile(t, t + 500, .99)) for t in range(-5000, 15000, 500)))
out.append("over 50/100: " + " ".join("/".join(str(sum(a <= t < b and l > x for t, l in pages)) for x in (50, 100)) for a, b in ((-5000, 0), (0, 3500), (3500, 15000))))
for path in sorted(glob.glob(trace + "/agg-[24].log")):
    events, start = [], 0
    for line in open(path, errors="replace"):
        if match := re.match(r"EV (\w+) (\d+) (\d+)", line):
            if match[1] == "init":
                start = int(match[2])
            else:
                events.append((int(match[2]) - origin, int(match[3]), match[1][:2], ""))
        elif match := re.match(r"gc \d+ @([\d.]+)s \d+%: ([\d.+]+) ms clock, [\d.]+\+([\d.]+)/([\d.]+)/([\d.]+)\+.* (\d+)->\d+->(\d+) MB.* (\d+) P( \(forced)?", line):
            offset, duration = start + int(1000 * float(match[1])) - origin, int(sum(map(float, match[2].split("+"))))
            events.append((offset, duration, "GF" if match[9] else "GC", f"[P{match[8]} {match[6]}>{match[7]} c{float(match[3]):.0f}/{float(match[4]):.0f}/{float(match[5]):.0f} L{get_percentile(offset, offset + duration, .9)}]"))
    merged = []
    for event in sorted(e for e in events if -5000 < e[0] + e[1] and e[0] < 15000):
        if merged and merged[-1][2] == event[2] and event[2][0] != "G" and event[0] < merged[-1][0] + merged[-1][1] + 300:
            merged[-1] = (merged[-1][0], event[0] + event[1] - merged[-1][0], event[2], "")
        else:
            merged.append(event)
    out.append((path[-5] + ": " + " ".join(f"{name}{offset / 1000:.1f}+{duration}{detail}" for offset, duration, name, detail in merged))[:260])
if "profile" in variant:
    top = subprocess.run(["go", "tool", "pprof", "-top", "-cum", "-nodecount=90", "storesum", trace + "/agg-2.pprof"], capture_output=True, text=True).stdout
    rows = [row.split() for row in top.split("\n")]
    out[3:] = [" ".join(f"{row[4][:-1].split('.')[0]}:{re.sub(r'.*/|[(*)]', '', row[5])[-26:]}" for row in rows if len(row) > 5 and row[4].endswith("%") and ".func" not in row[5])]
print("\n".join(out)[:1990])
