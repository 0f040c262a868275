"""The comparisons on real processes. They have fewer cases than the simulated ones, which run faster."""

from processes import BY_CLASS, Processes

HOLDS = ["--hold none", "--hold all", "--hold fixed --deadline-ms 8", "--hold fixed --deadline-ms 500",
         "--load-hold-scale 0", ""]
THIN = ["kestrel-thin", "kestrel-thin-buildings", "kestrel-thin-tenants"]
# Campuses by tenant on which spanning trees fall short of the bound, and their options of `grove generate`.
SCATTERED = {"tenants-mesh-60": "--layout mesh --relays 60 --tenants 4 --seed 23 --link-scale 0.02",
             "tenants-campus-60": "--relays 60 --tenants 8 --seed 37 --link-scale 0.04",
             "tenants-campus-500": "--relays 500 --seed 1 --link-scale 0.05"}


def holds(processes: Processes) -> None:
    columns = ("link_bytes_per_round collector_bytes_per_round relay_peak_rss_mb saved_p99_ms final_p99_ms "
               "runs")
    quiet = "--rate 40 --untidy --warm-up 3 --seconds 10"
    processes.table("Holds on a quiet campus",
                    [("kestrel-floors", f"{quiet} {hold}".strip()) for hold in HOLDS], columns)
    processes.table("Holds at full speed",
                    [("kestrel-thin", f"{load} {hold}".strip())
                     for load in ("", "--untidy") for hold in HOLDS],
                    f"rounds_per_s {columns}")


def trees(processes: Processes) -> None:
    processes.grid("Trees", [(campus, "") for campus in THIN], ["--one-tree", ""],
                   "trees percent_of_bound final_p99_ms")


def tempo(processes: Processes) -> None:
    processes.grid("Windows", [("kestrel-thin-tenants", ""), ("kestrel-thin", "--untidy")],
                   ["--window-scale 0.25", "--window-scale 0.5", "", "--window-scale 2"],
                   "percent_of_bound final_p99_ms relay_peak_rss_mb")
    processes.grid("Blocks", [("kestrel-thin", ""), ("kestrel-thin-tenants", "")],
                   ["--block-rounds 1", "", "--block-rounds 256"], "percent_of_bound")


def class_trees(processes: Processes) -> None:
    for name, options in SCATTERED.items():
        processes.generate(name, f"{options} --group-by tenant --segment-mbps 1000")
    cases = [(name, design) for name in SCATTERED for design in ("", BY_CLASS)]
    processes.table("Spanning trees, and trees for each class", cases,
                    "trees rounds_per_s percent_of_bound fullest_link_percent link_bytes_per_round "
                    "final_p99_ms relay_cores runs")
