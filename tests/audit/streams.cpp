#include "streams.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>
#include <sstream>

namespace audit {
namespace {

std::uint64_t read_fixed(std::istream& bytes, std::uint64_t width) {
  std::uint64_t number = 0;
  for (std::uint64_t index = 0; index < width; ++index) {
    const auto byte = static_cast<std::uint64_t>(bytes.rdbuf()->sbumpc());
    if (byte > 255 || (index >= 8 && byte != 0)) {
      throw std::runtime_error("a frame of sums is cut short, or holds a number that is too large");
    }
    number |= byte << (8 * (index % 8));
  }
  return number;
}

std::uint64_t read_leb128(std::istream& bytes) {
  std::uint64_t number = 0;
  for (unsigned shift = 0;; shift += 7) {
    const std::uint64_t byte = read_fixed(bytes, 1);
    number |= (byte & 127) << (shift % 64);
    if (byte < 128) {
      return number;
    }
  }
}

// The history's rounds as this reader saw them. Rounds that it was not sent are empty.
std::vector<Sums> read_stream(const std::filesystem::path& path, const History& history, Findings& findings) {
  const std::string name = path.filename().string();
  std::vector<Sums> table((history.end() - history.first()) * history.series_count());
  std::ifstream bytes(path, std::ios::binary);
  for (Round next = 0; bytes.peek() != std::ifstream::traits_type::eof();) {
    read_fixed(bytes, 4);
    const Round first = read_leb128(bytes);
    const Round rounds = read_leb128(bytes);
    const std::uint64_t series_count = read_leb128(bytes);
    const std::uint64_t cells = read_leb128(bytes);
    std::array<std::uint64_t, 4> widths{};
    std::ranges::generate(widths, [&] { return read_leb128(bytes); });
    if (first < next) {
      findings.add("final-order", fmt::format("{} has round {} after round {}", name, first, next - 1));
    }
    next = first + rounds;
    for (std::uint64_t cell = 0; cell < cells; ++cell) {
      const Round round = first + (cell / series_count);
      const std::uint64_t series = cell % series_count;
      const Sums sums{read_fixed(bytes, widths[0]), read_fixed(bytes, widths[1]),
                      read_fixed(bytes, widths[2])};
      read_fixed(bytes, widths[3]);
      if (round >= history.first() && round < history.end() && series < history.series_count()) {
        table[((round - history.first()) * history.series_count()) + series] = sums;
      } else if (sums != Sums{}) {
        findings.add("wrong-final", fmt::format("{} has readings in round {}, which had none", name, round));
      }
    }
  }
  return table;
}

std::string difference(std::span<const Sums> wanted, std::span<const Sums> got) {
  const auto [a, b] = std::ranges::mismatch(wanted, got);
  return fmt::format("series {} has ({}, {}, {}) in place of ({}, {}, {})", a - wanted.begin(), b->count,
                     b->sum, b->squares, a->count, a->sum, a->squares);
}

Row read_row(std::istream& numbers, std::size_t series_count) {
  Row row(series_count);
  for (Sums& sums : row) {
    numbers >> sums.count >> sums.sum >> sums.squares;
  }
  return row;
}

// Each window must be the sum of its final rounds, and each reader's windows must hold every reading once.
void check_windows(const std::filesystem::path& record, const History& history,
                   const std::vector<Sums>& finals, Findings& findings) {
  const auto total_of = [&](Round first, Round end) {
    Row total(history.series_count());
    for (Round round = std::max(first, history.first()); round < std::min(end, history.end()); ++round) {
      for (std::size_t series = 0; series < total.size(); ++series) {
        total[series] += finals.at(((round - history.first()) * total.size()) + series);
      }
    }
    return total;
  };
  std::ifstream file(record / "windows.txt");
  std::map<std::string, Row> totals;
  std::size_t checked = 0;
  std::string reader;
  for (Round first = 0, end = 0; file >> reader >> first >> end; ++checked) {
    const Row row = read_row(file, history.series_count());
    if (const Row wanted = total_of(first, end); row != wanted) {
      findings.add("wrong-window", fmt::format("{}, round {}: {}", reader, first, difference(wanted, row)));
    }
    Row& total = totals.try_emplace(reader, row.size()).first->second;
    for (std::size_t series = 0; series < row.size(); ++series) {
      total[series] += row[series];
    }
  }
  const Row wanted = total_of(history.first(), history.end());
  for (const auto& [name, total] : totals) {
    if (total != wanted) {
      findings.add("wrong-window", fmt::format("{}, in all: {}", name, difference(wanted, total)));
    }
  }
  fmt::print("checked windows {}\n", checked);
}

}  // namespace

void check_streams(const std::filesystem::path& record, const History& history, Findings& findings) {
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(record)) {
    if (entry.path().extension() == ".sums") {
      paths.insert(entry.path());
    }
  }
  const auto row_of = [&](const std::vector<Sums>& table, Round round) {
    return std::span(table).subspan((round - history.first()) * history.series_count(),
                                    history.series_count());
  };
  std::vector<Sums> reference;
  for (const auto& path : paths) {
    const std::vector<Sums> table = read_stream(path, history, findings);
    for (Round round = history.first(); round < history.end(); ++round) {
      const auto row = row_of(table, round);
      const auto breach = [&](const std::string& kind, std::span<const Sums> wanted) {
        findings.add(
            kind, fmt::format("{}, round {}: {}", path.filename().string(), round, difference(wanted, row)));
      };
      if (reference.empty() && !history.explains(round, history.saved_in(round), row)) {
        breach("wrong-final", history.saved_in(round));
      } else if (!reference.empty() && !std::ranges::equal(row, row_of(reference, round))) {
        breach("final-changed", row_of(reference, round));
      }
    }
    if (reference.empty()) {
      reference = table;
    }
  }
  fmt::print("checked streams {}\nchecked rounds {}\n", paths.size(), history.end() - history.first());
  check_windows(record, history, reference, findings);
}

void check_snapshots(const std::filesystem::path& record, const History& history, Findings& findings) {
  std::ifstream file(record / "snapshots.txt");
  std::size_t checked = 0;
  for (std::string line; std::getline(file, line); ++checked) {
    std::istringstream numbers(line);
    Round round = 0;
    numbers >> round;
    const Row row = read_row(numbers, history.series_count());
    std::uint64_t readings = 0;
    for (const Sums& sums : row) {
      readings += sums.count;
    }
    std::vector<bool> missing(history.sensor_count());
    for (std::size_t sensor = 0; numbers >> sensor;) {
      missing.at(sensor) = true;
    }
    const Row saved = history.saved_in(round, missing);
    if (!history.explains(round, saved, row, missing)) {
      findings.add("wrong-snapshot", fmt::format("round {}: {}", round, difference(saved, row)));
    } else if (readings != static_cast<std::uint64_t>(std::ranges::count(missing, false))) {
      findings.add("wrong-snapshot", fmt::format("round {}: the count and the missing disagree", round));
    }
  }
  fmt::print("checked snapshots {}\n", checked);
}

}  // namespace audit
