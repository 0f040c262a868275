#include <fmt/format.h>

#include <iomanip>
#include <sstream>

#include "admin/import/lists.h"

namespace grove {
namespace {

struct MachineColumns {
  std::optional<std::size_t> name, address, segments, options;

  explicit MachineColumns(Cells header)
      : name(find_column(header, {"name", "node", "relay"})),
        address(find_column(header, {"address", "host", "hostname", "ip", "ip_address"})),
        segments(find_column(header, {"segments", "segment"})),
        options(find_column(header, {"options", "arguments"})) {}

  std::string missing() const { return missing_columns({{"name", name}, {"address", address}}); }
};

// At spaces, except within 'quotes'.
std::vector<std::string> words_of(std::string_view text) {
  std::istringstream in{std::string(text)};
  std::vector<std::string> words;
  for (std::string word; in >> std::quoted(word, '\'');) words.push_back(word);
  return words;
}

// One machine, to which Grove adds a reserve, or several, or one and the word "only".
void read_hosts(std::string_view cell, GatewayEntry& gateway) {
  gateway.hosts = split_list(cell, " ,;|");
  if (gateway.hosts.size() == 1) gateway.host = std::exchange(gateway.hosts, {}).front();
  if (!gateway.hosts.empty() && folded(gateway.hosts.back()) == "only") gateway.hosts.pop_back();
}

// Such as "collector-2", in the collector's own spelling.
std::optional<std::string> replica_named(std::string_view name, const std::string& collector) {
  const std::string_view number = name.substr(name.find_last_not_of("0123456789") + 1);
  std::string replica = fmt::format("{}-{}", collector, number);
  return !number.empty() && folded(name) == folded(replica) ? std::optional(std::move(replica))
                                                            : std::nullopt;
}

}  // namespace

void read_address(const Table& table, std::size_t row, std::optional<std::size_t> column,
                  const std::string& node, CampusFile& file) {
  const std::vector<std::string> addresses = split_list(table.cell(row, column), " ,;|");
  const bool is_collector = node == file.collector;
  if (addresses.size() > 1 && !is_collector)
    table.fail(row, fmt::format("{} has more than one address", shown(node)));
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    const std::string name = is_collector ? fmt::format("{}-{}", node, index + 1) : node;
    const std::string& first = file.addresses.try_emplace(name, addresses[index]).first->second;
    if (first != addresses[index]) {
      table.fail(row, fmt::format("the address of {} is {} here, but {} before", shown(name),
                                  shown(addresses[index]), shown(first)));
    }
  }
}

void read_machine_list(const ImportOptions& options, const Spellings& nodes, CampusFile& file,
                       Listed& listed) {
  const Table table(
      options.machines_file, [](Cells row) { return MachineColumns(row).missing(); }, options.decimal_mark);
  const MachineColumns columns(table.header());
  if (columns.segments) listed.fields.insert("gateways");
  if (columns.options) listed.fields.insert("gateways.options");
  for (std::size_t row = 1; row < table.rows(); ++row) {
    const std::string_view name = table.cell(row, columns.name);
    const std::string_view address = table.cell(row, columns.address);
    if (address.empty()) table.fail(row, fmt::format("{} has no address", shown(name)));
    if (const std::string_view segments = table.cell(row, columns.segments); !segments.empty()) {
      file.gateways.push_back({.name = std::string(name),
                               .segments = split_list(segments, ",;|"),
                               .options = words_of(table.cell(row, columns.options))});
      read_hosts(address, file.gateways.back());
    } else if (const std::string* node = nodes.find(name)) {
      read_address(table, row, columns.address, *node, file);
    } else if (const auto replica = replica_named(name, file.collector)) {
      read_address(table, row, columns.address, *replica, file);
    } else {
      table.fail(row,
                 fmt::format("{} is no replica, has no {} in {}, and lists no segments as a gateway would",
                             shown(name), options.links_file.empty() ? "sensor" : "link",
                             options.links_file.empty() ? options.points_file : options.links_file));
    }
  }
}

}  // namespace grove
