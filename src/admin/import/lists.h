#pragma once

#include <functional>
#include <string>
#include <unordered_map>

#include "admin/import/import.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/table.h"

namespace grove {

// Maps names that are equal once folded() to the first way in which they were written.
class Spellings {
 public:
  const std::string& add(std::string_view name) {
    return first_.try_emplace(folded(name), name).first->second;
  }
  const std::string* find(std::string_view name) const {
    const auto found = first_.find(folded(name));
    return found == first_.end() ? nullptr : &found->second;
  }

 private:
  std::unordered_map<std::string, std::string> first_;
};

// Fills in the collector, the relays, the links and any addresses, and returns the names of them all.
Spellings read_link_list(const ImportOptions& options, CampusFile& file);

// Fills in the metrics, the segments and group_by. Without a list of links, it also does what that would.
void read_point_list(const ImportOptions& options, Spellings& nodes, CampusFile& file, Listed& listed);

// Fills in addresses and gateways.
void read_machine_list(const ImportOptions& options, const Spellings& nodes, CampusFile& file,
                       Listed& listed);

// Notes what a cell says of a node's address, unless it is empty. The collector's lists one for each replica.
void read_address(const Table& table, std::size_t row, std::optional<std::size_t> column,
                  const std::string& node, CampusFile& file);

std::vector<std::string> split_list(std::string_view text, const char* separators);

// Such as "90", "15 min" or "0:15:00". `number` reads each of its numbers. Throws UserError.
Micros parse_period(std::string_view text, std::string_view default_unit,
                    const std::function<Decimal(const std::string&)>& number);

// "period" for "period_min".
std::string_view without_period_unit(std::string_view title);

// In seconds, unless the cell or its column's title names another unit, or it is written as H:MM:SS.
Micros read_period(Table& table, std::size_t row, std::size_t column);

// A rate in Mbit/s, unless the cell or its column's title names another unit.
double read_mbps(Table& table, std::size_t row, std::size_t column);

}  // namespace grove
