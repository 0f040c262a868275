#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "admin/import/lists.h"
#include "io/tabular/title.h"

namespace grove {
namespace {

struct LinkColumns {
  std::optional<std::size_t> a;
  std::optional<std::size_t> b;
  std::optional<std::size_t> rate;
  std::optional<std::size_t> a_address;
  std::optional<std::size_t> b_address;

  explicit LinkColumns(Cells header)
      : a(find_column(header, {"a", "from", "node_a", "source"})),
        b(find_column(header, {"b", "to", "node_b", "target"})),
        rate(find_column(header, {"mbps", "mbit/s", "speed", "rate", "bandwidth", "capacity"})),
        a_address(find_column(
            header, {"a_address", "address_a", "from_address", "source_address", "a_ip", "from_ip"})),
        b_address(find_column(header,
                              {"b_address", "address_b", "to_address", "target_address", "b_ip", "to_ip"})) {}

  std::string missing() const { return missing_columns({{"a", a}, {"b", b}, {"mbps", rate}}); }
};

std::optional<double> mbps_per(std::string_view unit) {
  const std::string name = folded(unit);
  const std::size_t prefix = std::string_view("kmg").find(name.empty() ? ' ' : name[0]);
  if (prefix == std::string_view::npos) return std::nullopt;
  // MB/s would be bytes.
  for (const std::string_view bits : {"", "b", "bps", "b/s", "bit", "bit/s"}) {
    if (name.substr(1) == bits && !unit.ends_with("B/s")) return std::array{1e-3, 1.0, 1e3}[prefix];
  }
  return std::nullopt;
}

}  // namespace

double read_mbps(Table& table, std::size_t row, std::size_t column) {
  const std::string_view text = table.cell(row, column);
  const std::size_t digits = text.find_last_of("0123456789") + 1;
  const Decimal amount = table.number(row, column, text.substr(0, digits));
  std::string_view unit = trimmed(text.substr(digits));
  if (unit.empty()) unit = split_title(table.cell(0, column)).unit;
  const auto factor = unit.empty() ? 1.0 : mbps_per(unit);
  if (!factor) table.fail(row, fmt::format("the unit {} is none of kbit/s, Mbit/s and Gbit/s", shown(unit)));
  if (amount.units <= 0) table.fail(row, fmt::format("the rate {} must be above 0", shown(text)));
  return to_double(amount) * *factor;
}

Spellings read_link_list(const ImportOptions& options, CampusFile& file) {
  Table table(options.links_file, [](Cells row) { return LinkColumns(row).missing(); }, options.decimal_mark);
  const LinkColumns columns(table.header());
  table.study_numbers(columns.rate);
  Spellings nodes;
  file.collector = nodes.add(options.collector);
  const auto node_at = [&](std::size_t row, std::size_t column) {
    const std::string_view name = table.cell(row, column);
    if (name.empty()) table.fail(row, fmt::format("column {} is empty", shown(table.cell(0, column))));
    if (nodes.find(name) == nullptr) file.relays.emplace_back(name);
    return nodes.add(name);
  };
  std::map<std::pair<std::string, std::string>, std::size_t> row_of_pair;
  for (std::size_t row = 1; row < table.rows(); ++row) {
    CampusFile::LinkEntry link{node_at(row, *columns.a), node_at(row, *columns.b),
                               read_mbps(table, row, *columns.rate)};
    if (link.a == link.b) table.fail(row, fmt::format("the link joins {} to itself", shown(link.a)));
    read_address(table, row, columns.a_address, link.a, file);
    read_address(table, row, columns.b_address, link.b, file);
    // Lists often give a link once for each direction.
    const auto [first, is_new] = row_of_pair.emplace(std::minmax(link.a, link.b), row);
    if (is_new) {
      file.links.push_back(std::move(link));
    } else if (read_mbps(table, first->second, *columns.rate) != link.mbps) {
      table.fail(row, fmt::format("line {} gives this link another rate; a link has one for both directions",
                                  table.line(first->second)));
    }
  }
  if (std::ranges::none_of(file.links, [&](const auto& link) {
        return link.a == file.collector || link.b == file.collector;
      })) {
    table.fail(0, fmt::format("no link leads to {}; give the collector's name with --collector",
                              shown(file.collector)));
  }
  return nodes;
}

}  // namespace grove
