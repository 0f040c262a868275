#include "admin/import/site_relays.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "model/campus/limits.h"

namespace grove {
namespace {

// It leaves room for "-bus", and for a number that tells two sites apart.
constexpr std::size_t max_site_bytes = max_node_name_bytes - 12;

std::string as_node_name(std::string_view site) {
  std::string name;
  for (const char byte : site) {
    const bool continues_letter = (byte & 0xc0) == 0x80;
    if (!continues_letter && name.size() + 4 > max_site_bytes) break;
    if ((byte & 0x80) != 0 || byte == '_' || absl::ascii_isalnum(byte)) {
      name += byte;
    } else if (!name.empty() && name.back() != '-') {
      name += '-';
    }
  }
  if (name.ends_with('-')) name.pop_back();
  return name.empty() ? "site" : name;
}

// The replicas have the collector's name with a number.
bool is_collectors(std::string_view name, const std::string& collector) {
  const std::string stem = folded(name.substr(0, name.find_last_not_of("0123456789") + 1));
  return folded(name) == folded(collector) || stem == folded(collector) + '-';
}

}  // namespace

SiteRelays::SiteRelays(const ImportOptions& options, CampusFile& file, Spellings& nodes)
    : options_(options), file_(file), nodes_(nodes) {
  file.collector = nodes.add(options.collector);
  file.relays = options.earlier_relays;
  file.links = options.earlier_links;
  for (const std::string& relay : file.relays) nodes.add(relay);
}

const std::string& SiteRelays::relay_named(std::string_view name) {
  if (nodes_.find(name) == nullptr) {
    file_.relays.emplace_back(name);
    file_.links.push_back({std::string(name), file_.collector, options_.link_mbps});
  }
  return nodes_.add(name);
}

const std::string& SiteRelays::relay_of_site(std::string_view site) {
  const auto [found, is_new] = relays_by_site_.try_emplace(folded(site));
  if (!is_new) return found->second;
  std::string stem = as_node_name(site);
  if (is_collectors(stem, file_.collector)) stem += "-site";
  std::string name = stem;
  for (int number = 2; !taken_.insert(folded(name)).second; ++number)
    name = fmt::format("{}-{}", stem, number);
  return found->second = relay_named(name);
}

std::string SiteRelays::note(std::string_view origin) const {
  const std::size_t added = file_.relays.size() - options_.earlier_relays.size();
  const std::string kept = options_.earlier_links.empty() ? "" : "the campus file keeps its links";
  if (added == 0) return "there is no list of links, so " + kept;
  return fmt::format(
      "there is no list of links, so {}Grove assumes {}: {} {}{}, with a link of {:g} Mbit/s straight to the "
      "collector{}. A site is cut off while its relay or link is down. For another rate give --link-mbps, "
      "and "
      "for other links a list of them",
      kept.empty() ? "" : kept + ", and ", origin, added, kept.empty() ? "" : "new ",
      added == 1 ? "relay" : "relays", options_.link_mbps, added == 1 ? "" : " from each");
}

}  // namespace grove
