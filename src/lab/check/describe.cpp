#include <fmt/format.h>

#include "lab/check/figures.h"

namespace grove::check {
namespace {

// Builds lines from patterns in which {name} stands for that figure.
class Text {
 public:
  void line(std::string_view label, std::string_view pattern, const Figures& figures) {
    text_ += fmt::format("{:<14}", label);
    for (std::size_t open; (open = pattern.find('{')) != std::string_view::npos;) {
      const std::size_t close = pattern.find('}', open);
      const Figures& figure = figures.at(pattern.substr(open + 1, close - open - 1));
      text_.append(pattern.substr(0, open)).append(spell(figure));
      pattern.remove_prefix(close + 1);
    }
    text_.append(pattern).append("\n");
  }
  std::string take() { return std::move(text_); }

 private:
  static std::string spell(const Figures& figure) {
    if (figure.is_null()) return "inf";
    if (figure.is_boolean()) return figure ? "level" : "GROWING";
    if (figure.is_number_float()) return fmt::to_string(figure.get<double>());
    return figure.is_string() ? figure.get<std::string>() : figure.dump();
  }

  std::string text_;
};

void describe_cluster(const Figures& figures, Text& text) {
  text.line("memory",
            "largest relay {relay_peak_rss_mb} MB, replica {replica_peak_rss_mb} MB; {memory_level}",
            figures);
  const Figures memory = figures.value("memory", Figures::object());
  for (const auto& [role, use] : memory.items())
    text.line("", role + ": from {first_mb} to {last_mb} MB, at most {most_mb}; {level}", use);
  text.line("cores", "relays {relays}, replicas {replicas}, load {load}, checker {checker}",
            figures["cores"]);
  text.line("a reading", "{relays} ns in relays, {replicas} in replicas, {load} in the load",
            figures["cpu_ns_per_reading"]);
  text.line("leader", "the longest turn of its loop took {leader_longest_turn_ms} ms", figures);
  text.line("hosts", "{hosts}; the busiest used {busiest_host_cpu_share} of its cores", figures);
  text.line("repairs", "{epochs} epochs started during the run, of which {restarts} restarted every relay",
            figures);
  text.line("bystanders",
            "p99 {bystander_saved_p99_ms} ms to saved, {bystander_readings_resent} readings resent", figures);
  if (figures.contains("victim_saved_p99_ms")) {
    text.line("victims",
              "p99 {victim_saved_p99_ms} ms to saved in the 2 s after a fault, {victim_readings_resent} "
              "readings resent",
              figures);
    text.line("calm", "p99 {calm_saved_p99_ms} ms to saved before the first fault", figures);
  }
  for (const Figures& link : figures["busiest_links"]) {
    text.line("busy link", "{from} -> {to}: {bytes} bytes, {utilisation} of {mbps} Mbit/s", link);
  }
  for (const Figures& fault : figures.value("faults", Figures::array())) {
    text.line("fault",
              fault.contains("saved_p99_ms") ? "{at_s} s: {fault}: p99 {saved_p99_ms} ms for {sensors} "
                                               "sensors, rate back after {rate_back_s} s"
                                             : "{at_s} s: {fault}",
              fault);
    if (fault.contains("not_applied")) text.line("", "the edit failed: {not_applied}", fault);
  }
  for (const Figures& outage : figures.value("outages", Figures::array())) {
    text.line("outage",
              "{at_s} s: {kind}: {sensors} sensors at {sites} of the sites were away for {away_s} s, and "
              "drained in {drained_s} s",
              outage);
  }
}

}  // namespace

std::string describe(const Figures& figures) {
  Text text;
  text.line(
      "final rounds",
      fmt::format("{{rounds_per_s}}/s, {:.1f}% of the bound of {{bound}}; {{readings_per_s}} readings/s",
                  100 * figures["share_of_bound"].get<double>()),
      figures);
  if (!figures.value("efficiency", Figures()).is_null()) {
    text.line("efficiency",
              fmt::format("{:.1f}% of the {{coded_bound}} rounds/s that the coded sizes allow",
                          100 * figures["efficiency"].get<double>()),
              figures);
  }
  text.line("to saved",
            "mean {saved_mean_ms} ms, p50 {saved_p50_ms} ms, p99 {saved_p99_ms} ms, max {saved_max_ms} ms; "
            "{waits_level}",
            figures);
  const Figures by_round_trip = figures.value("saved_p99_ms_by_rtt", Figures::object());
  for (const auto& [round_trip, wait] : by_round_trip.items())
    text.line("", "p99 {wait} ms at a round trip of " + round_trip + " ms", {{"wait", wait}});
  if (figures.contains("late_saved_p99_ms"))
    text.line("late sensors", "p99 {late_saved_p99_ms} ms to saved", figures);
  if (figures.contains("offer_delay_p99_ms"))
    text.line("load's delay", "p99 {offer_delay_p99_ms} ms, included above", figures);
  text.line("to final", "p50 {final_p50_ms} ms, p99 {final_p99_ms} ms", figures);
  text.line("refused", figures["refused"] == 0 ? "none" : "{refused} readings: {refused_by_reason}", figures);
  if (!figures["fairness"].is_null()) {
    text.line("fairness",
              "{buildings} buildings had {worst_saved_share} to {best_saved_share} of their offers saved",
              figures["fairness"]);
  }
  describe_cluster(figures, text);
  text.line("checked", "{readings_checked} readings in {rounds_checked} rounds, seed {seed}: {wrong} wrong",
            figures);
  for (const Figures& problem : figures["problems"]) text.line("WRONG", "{what}", {{"what", problem}});
  return text.take();
}

}  // namespace grove::check
