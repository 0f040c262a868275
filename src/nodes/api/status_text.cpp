#include "nodes/api/status_text.h"

#include <fmt/format.h>

#include <future>
#include <map>

#include "nodes/api/phrases.h"
#include "results/row_writer.h"

namespace grove {
namespace {

using nlohmann::json;

constexpr std::size_t max_links_shown = 5;
constexpr std::size_t max_relays_shown = 8;
constexpr std::size_t max_series_shown = 5;
constexpr std::size_t max_outliers_shown = 5;

// Lines under one heading.
void add_section(std::string& out, std::string_view heading, const std::vector<std::string>& lines) {
  for (const std::string& line : lines)
    out += fmt::format("{:<10}{}\n", std::exchange(heading, ""), printable(line));
}

std::string text_of(const json& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

std::string replica_line(const ReplicaReport& report) {
  if (report.status.is_null()) return report.url + "  does not answer";
  const json& replica = report.status["replica"];
  std::string standing;
  for (const json& one : replica.value("replicas", json::array())) {
    if (one["number"] != replica["number"]) continue;
    if (!one.value("votes", true)) standing += ", without a vote";
    if (one.value("never_leads", false)) standing += ", kept from leading";
  }
  return fmt::format("{}  replica {}, {} in term {}, release {}{}{}", report.url, text_of(replica["number"]),
                     text_of(replica["role"]), text_of(replica["term"]), text_of(replica["release"]),
                     standing, replica["waiting"].is_null() ? "" : ": " + text_of(replica["waiting"]));
}

std::string disk_line(const json& replica) {
  const json& disk = replica["disk"];
  std::string line = fmt::format("replica {}: {} used, {} free", text_of(replica["number"]),
                                 size_text(disk["used_bytes"]), size_text(disk["free_bytes"]));
  if (const json& growth = disk["growth_bytes_per_day"]; !growth.is_null())
    line += fmt::format(", growing by {} a day", size_text(growth));
  if (disk.value("levels_off", false)) line += " until retention frees as much";
  if (const json& full_in_s = disk["full_in_s"]; !full_in_s.is_null()) {
    line += fmt::format("; {} in about {}, on {:.10}",
                        disk.value("levels_off", false) ? "summaries fill it" : "full",
                        length_text(full_in_s.get<Micros>() * second), text_of(disk["full_at"]));
  }
  return line;
}

std::string use_line(const std::string& name, const json& link) {
  return fmt::format("{}, {:.4g} Mbit/s, {:.1f}% used", name, link["mbps"].get<double>(),
                     100 * link["load"].get<double>());
}

std::string series_name(const json& series) {
  std::string name = text_of(series["metric"]);
  for (const auto& [tag, value] : series["group"].items()) name += fmt::format(" {}={}", tag, text_of(value));
  return name;
}

std::vector<std::string> outlier_lines(const json& sensors) {
  std::vector<std::string> lines;
  if (!sensors.contains("outliers")) return lines;
  for (const json& one : sensors["outliers"]["sensors"]) {
    if (lines.size() == max_outliers_shown) {
      lines.push_back(
          fmt::format("`grove sensors --outliers` lists all {}.", text_of(sensors["outliers"]["count"])));
      break;
    }
    lines.push_back(fmt::format("{} reads {} {}, and its peers in {} about {}; far from them since {}",
                                text_of(one["sensor"]), text_of(one["value"]), text_of(one["unit"]),
                                series_name(one), text_of(one["peers_median"]),
                                text_of(one["outlier_since"])));
  }
  return lines;
}

std::vector<std::string> uneven_lines(const json& sensors) {
  std::vector<std::string> lines;
  if (!sensors.contains("uneven") || sensors["uneven"]["count"] == 0) return lines;
  for (const json& series : sensors["uneven"]["series"]) {
    if (lines.size() == max_series_shown) break;
    lines.push_back(fmt::format("{}: sensors report every {} to every {}", series_name(series),
                                length_text(series["shortest_gap_s"].get<Micros>() * second),
                                length_text(series["longest_gap_s"].get<Micros>() * second)));
  }
  lines.push_back(
      fmt::format("The means of {} series lean towards the sensors that report most often. To count each "
                  "sensor once a round, give the metric a \"hold_s\" of three times its longest gap.",
                  text_of(sensors["uneven"]["count"])));
  return lines;
}

// A line for each kind. The others are among the problems.
std::vector<std::string> notice_lines(const json& troubles) {
  std::map<std::string, std::vector<std::string>> by_kind;
  for (const json& trouble : troubles) {
    if (trouble["problem"] == false) by_kind[trouble["kind"]].push_back(trouble["text"]);
  }
  std::vector<std::string> lines;
  lines.reserve(by_kind.size());
  for (const auto& [kind, texts] : by_kind)
    lines.push_back(texts.front() + (texts.size() > 1 ? " Other segments have that too." : ""));
  return lines;
}

std::vector<std::string> link_lines(const json& links) {
  std::vector<std::string> lines;
  for (const json& link : links) {
    if (lines.size() == max_links_shown) {
      lines.emplace_back("and more");
      break;
    }
    lines.push_back(use_line(text_of(link["a"]) + " to " + text_of(link["b"]), link));
  }
  return lines;
}

std::vector<std::string> release_lines(const json& releases) {
  std::vector<std::string> lines;
  for (const json& one : releases) {
    std::string& line =
        lines.emplace_back(fmt::format("{} of {}", counted(one["count"], "relay"), text_of(one["release"])));
    if (releases.size() == 1) break;
    std::vector<std::string> names = one["names"];
    names.resize(std::min(names.size(), max_relays_shown));
    line += fmt::format(": {}{}", fmt::join(names, ", "), one["count"] > names.size() ? ", ..." : "");
  }
  return lines;
}

std::string rate_line(const json& rounds, double load) {
  std::string line = fmt::format("{:.1f} rounds/s use {:.1f}% of the busiest link",
                                 rounds["arriving_per_s"].get<double>(), 100 * load);
  if (const json& filling = rounds["filling_per_s"]; !filling.is_null()) {
    line += fmt::format("; about {:.0f} would fill the links", filling.get<double>());
  }
  return line;
}

std::string age_clause(const json& age_s) {
  return age_s.is_null() ? ""
                         : "; the last reading came " + length_text(age_s.get<Micros>() * second) + " ago";
}

std::vector<std::string> copy_lines(const json& status) {
  const std::size_t count = status.value("/gateway_copies/one/count"_json_pointer, std::size_t{0});
  if (count == 0) return {};
  std::vector<std::string> names = status["gateway_copies"]["one"]["names"];
  names.resize(std::min<std::size_t>(names.size(), 5));
  return {fmt::format("{} with a gateway on one machine: {}{}", counted(count, "segment"),
                      fmt::join(names, ", "), names.size() < count ? " and others" : "")};
}

void add_campus(std::string& out, const json& status) {
  const auto at = [&](const char* path) { return text_of(status.at(json::json_pointer(path))); };
  std::vector<std::string> shares;
  for (const double share : status["plan"]["tree_shares"])
    shares.push_back(fmt::format("{:.0f}%", 100 * share));
  add_section(out, "Campus",
              {fmt::format("{}, version {}, {} series", at("/campus/name"), at("/campus/version"),
                           at("/campus/series"))});
  add_section(out, "Rounds", {"Final below " + at("/rounds/final_below") + ".", at("/rounds/why_not_final")});
  add_section(out, "Rate", {rate_line(status["rounds"], status["links"]["highest_load"])});
  add_section(
      out, "Sensors",
      {fmt::format("{}, of which {} expected and {} silent{}", at("/sensors/total"), at("/sensors/expected"),
                   at("/sensors/silent/count"), age_clause(status["sensors"]["age_s"]))});
  add_section(out, "Outliers", outlier_lines(status["sensors"]));
  add_section(out, "Uneven", uneven_lines(status["sensors"]));
  add_section(out, "Gateways", notice_lines(status.value("gateway_troubles", json::array())));
  add_section(out, "Copies", copy_lines(status));
  // Only a leader watches the relays and the links.
  const char* const when = status["replica"]["leader"].is_null() ? " when there last was a leader" : "";
  add_section(
      out, "Relays",
      {fmt::format("{}, of which {} failed{}", at("/relays/total"), at("/relays/failed/count"), when)});
  add_section(out, "Releases", release_lines(status["relays"]["releases"]));
  add_section(out, "Links",
              {fmt::format("{}, of which {} down and {} slow{}", at("/links/total"), at("/links/down"),
                           at("/links/slow"), when)});
  if (!shares.empty())
    add_section(out, "Trees", {fmt::format("{}, with {}", shares.size(), fmt::join(shares, ", "))});
  add_section(out, "Limiting", link_lines(status["links"]["limiting"]));
  std::vector<std::string> busiest = link_lines(status["links"]["busiest"]);
  if (const json& segment = status["links"]["busiest_segment"]; !segment.is_null())
    busiest.push_back(use_line("segment " + text_of(segment["name"]), segment));
  add_section(out, "Busiest", busiest);
}

}  // namespace

std::vector<ReplicaReport> ask_each_replica(const ApiAddresses& addresses, bool with_map) {
  std::vector<std::future<json>> answers;
  answers.reserve(addresses.urls.size());
  for (const std::string& url : addresses.urls) {
    answers.push_back(std::async(std::launch::async, [&] {
      return ApiClient({{url}, addresses.token, addresses.authority}, {}).status(with_map);
    }));
  }
  std::vector<ReplicaReport> reports;
  std::string failures = "no replica can answer";
  for (std::size_t i = 0; i < answers.size(); ++i) {
    reports.push_back({addresses.urls[i]});
    try {
      reports.back().status = answers[i].get();
    } catch (const ApiUnavailable& error) {
      const std::string_view message = error.what();
      failures += message.substr(message.find('\n'));
    }
  }
  if (best_status(reports).is_null()) throw ApiUnavailable(failures);
  return reports;
}

const json& best_status(const std::vector<ReplicaReport>& reports) {
  return std::ranges::max_element(reports, {},
                                  [](const ReplicaReport& report) {
                                    if (report.status.is_null())
                                      return std::tuple(false, std::uint64_t{0}, false, LogIndex{0});
                                    const json& replica = report.status["replica"];
                                    return std::tuple(true, replica["term"].get<std::uint64_t>(),
                                                      replica["role"] == "leader",
                                                      replica["applied_index"].get<LogIndex>());
                                  })
      ->status;
}

std::string status_text(const std::vector<ReplicaReport>& reports,
                        const std::vector<std::string>& tied_gateways) {
  for (const ReplicaReport& report : reports) {
    if (!report.status.is_null() && !report.status.contains("/replica/release"_json_pointer))
      throw UserError(fmt::format("{} is of a release before 0.3.0: upgrade it first", report.url));
  }
  const json& status = best_status(reports);
  std::string out;
  if (status.contains("campus")) add_campus(out, status);
  add_section(out, "Reserves", tied_gateways);
  std::vector<std::string> replicas;
  std::ranges::transform(reports, std::back_inserter(replicas), replica_line);
  add_section(out, "Replicas", replicas);
  std::vector<std::string> disks;
  for (const ReplicaReport& report : reports) {
    if (report.status.contains("/replica/disk"_json_pointer))
      disks.push_back(disk_line(report.status["replica"]));
  }
  add_section(out, "Disks", disks);
  add_section(out, "Problems", status["problems"].empty() ? json::array({"None."}) : status["problems"]);
  return out;
}

std::string away_text(const std::vector<ReplicaReport>& reports) {
  const json& status = best_status(reports);
  if (!status.contains("/rounds/away"_json_pointer))
    throw UserError("the replicas do not list the sites that are away; `grove status` shows their state");
  std::string out;
  for (const json& site : status["rounds"]["away"]) {
    out += fmt::format("{}  {}: {} of {}, {}{}\n", text_of(site["since"]), printable(text_of(site["site"])),
                       text_of(site["segments"]), counted(site["all_segments"], "segment"),
                       counted(site["sensors"], "sensor"), site["cut_off"] == true ? ", cut off" : "");
  }
  return out.empty() ? "No site is known to be away.\n" : out;
}

}  // namespace grove
