#include "upgrade/old_spool/spool.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "io/storage/file.h"
#include "upgrade/old_log/sensors_digest.h"
#include "upgrade/old_spool/changes.h"
#include "upgrade/old_sqlite/sqlite.h"

namespace grove::old {
namespace {

namespace fs = std::filesystem;
using sqlite::checksum_of;

constexpr unsigned last_format = 7;
constexpr unsigned first_stamped_format = 5;
// A length, its checksum and the content's.
constexpr std::size_t record_header_bytes = 12;

std::string file_header(unsigned format) { return fmt::format("grove spool {}\n", format); }

Bytes content_of(const fs::path& file) {
  return exists(file) ? storage::File(file, storage::File::Mode::read).read_all() : Bytes();
}

unsigned format_of(ByteView content) {
  require_format(!content.empty(), "its file `spool` is missing");
  for (unsigned format = 1; format <= last_format; ++format) {
    if (as_text(content).starts_with(file_header(format))) return format;
  }
  throw MalformedInput(fmt::format("it is not of format 1 to {}", last_format));
}

std::optional<ByteView> first_record(ByteView bytes) {
  if (bytes.size() < record_header_bytes) return std::nullopt;
  const auto field = [&](std::size_t number) { return boost::endian::load_little_u32(&bytes[4 * number]); };
  if (field(0) > bytes.size() - record_header_bytes || field(1) != checksum_of(bytes.first(4)))
    return std::nullopt;
  const ByteView record = bytes.subspan(record_header_bytes, field(0));
  return field(2) == checksum_of(record) ? std::optional(record) : std::nullopt;
}

std::uint64_t synced_bytes(const fs::path& folder) {
  const Bytes mark = content_of(folder / "spool.synced");
  const std::optional<ByteView> record = first_record(mark);
  return record && record->size() == sizeof(std::uint64_t) ? boost::endian::load_little_u64(record->data())
                                                           : 0;
}

// Without a torn last one, which nobody was told of.
std::vector<ByteView> records_of(ByteView content, unsigned format, std::uint64_t synced_bytes) {
  std::vector<ByteView> records;
  ByteView rest = content.subspan(file_header(format).size());
  while (const std::optional<ByteView> record = first_record(rest))
    rest = rest.subspan(record_header_bytes + records.emplace_back(*record).size());
  const std::size_t whole_bytes = content.size() - rest.size();
  while (!rest.empty() && !first_record(rest)) rest = rest.subspan(1);
  if (records.empty() || whole_bytes < synced_bytes || !rest.empty())
    throw MalformedInput(fmt::format("its file `spool` is damaged at byte {}", whole_bytes));
  return records;
}

void add_stored_cells(Spool& spool, const fs::path& file, unsigned format, ByteView first_record) {
  require_format(exists(file) && !is_empty(file), "it has lost the content of its file `cells`");
  const sqlite::Database cells(file);
  // With older cells a retry would count twice, and with older records readings would be missing.
  const std::uint64_t stamp = first_record.size() << 32 | checksum_of(first_record);
  require_format(format < first_stamped_format ||
                     cells.number(fmt::format("SELECT count(*) FROM snapshots WHERE stamp = {}", stamp)) > 0,
                 "its files `spool` and `cells` are from different times. Put back the newer one");
  for (auto& [segment, lease] : spool.leases) {
    cells.for_each_row(fmt::format("SELECT cells, checksum, number FROM pages WHERE token = {}",
                                   static_cast<std::int64_t>(lease.terms.cells_key())),
                       [&filled = lease.filled](const sqlite::Row& row) {
                         filled.add_page(row.number(2), row.checked_body());
                       });
  }
}

bool suits(const LeaseTerms& terms, const Campus& campus) {
  const auto is_of_segment = [&](SensorId id) {
    return id < campus.sensors.size() && campus.sensors[id].segment == terms.segment;
  };
  return !terms.sensors.empty() && std::ranges::all_of(terms.sensors, is_of_segment) &&
         sensors_digest(campus, terms.sensor_set()) == terms.sensors_digest;
}

}  // namespace

Spool read_spool(const fs::path& folder, const Campus& campus) try {
  const Bytes content = content_of(folder / "spool");
  const unsigned format = format_of(content);
  const std::vector<ByteView> records = records_of(content, format, synced_bytes(folder));
  Spool spool = format == 1 ? replay_format_1(records, campus) : replay_changes(format, records);
  if (format > 1) add_stored_cells(spool, folder / "cells", format, records.front());
  for (const auto& [segment, lease] : spool.leases) {
    if (!suits(lease.terms, campus)) refuse_foreign_spool();
  }
  return spool;
} catch (const MalformedInput& error) {
  throw UserError(
      fmt::format("the spool {} cannot be read: {}. To start without its readings, move its folder away and "
                  "give up its segments with `grove retire`",
                  folder.string(), error.what()));
}

}  // namespace grove::old
