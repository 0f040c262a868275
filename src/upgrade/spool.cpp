#include "upgrade/spool.h"

#include <spdlog/spdlog.h>

#include "gateway/host/journal_campus.h"
#include "gateway/process/spool_folder.h"
#include "gateway/process/undelivered_file.h"
#include "io/deploy/deployment.h"
#include "io/deploy/files.h"
#include "io/process/upgrade.h"
#include "upgrade/journal_state.h"
#include "upgrade/replacement.h"

namespace grove::upgrade {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 7> old_names{
    "spool", "spool.next", "spool.synced", "cells", "cells-journal", "campus.served", numbered_campus_name};

// The newest version at hand. A slice may lack segments that the spool has had.
Campus campus_of(const fs::path& folder, const Deployment& deployment) {
  Campus campus = deployment.campus();
  for (const std::string_view name : {numbered_campus_name, "campus.served"}) {
    if (!exists(folder / name)) continue;
    Campus other = decode_numbered(read_text_file(folder / name));
    if (other.version > campus.version) std::swap(campus, other);
    if (campus.is_slice()) campus = *gateway::with_segments_of(campus, other);
  }
  return campus;
}

Micros last_edit_time(const fs::path& folder, const Deployment& deployment) {
  const fs::path fetched = folder / numbered_campus_name;
  const auto time = std::chrono::file_clock::to_sys(
      last_write_time(exists(fetched) ? fetched : deployment.dir() / numbered_campus_name));
  return time.time_since_epoch() / std::chrono::microseconds(1);
}

std::deque<Bytes> records_of(JournalState& state) {
  gateway::Snapshots snapshots;
  snapshots.add(state.spool, 0);
  gateway::Passage snapshot{true};
  ByteWriter out(snapshot.content);
  encode(out, snapshots);
  state.spool.save(out);
  std::deque<Bytes> records;
  cut_into_records(snapshot, 0, records);
  gateway::cut_into_records({false, std::move(state.cargo)}, 1, records);
  return records;
}

// Its host is the only member, so it serves before the collector has heard of it.
void write_journal(JournalState& state, gateway::SpoolFolder& folder) {
  const journal::HostName host = folder.record().name;
  folder.save({host, state.id});
  constexpr journal::Term term{{0, 1}, 1};
  journal::JournalDisk& copy = folder.copy();
  copy.recover();
  journal::Position last{term};
  for (Bytes& record : records_of(state)) copy.append(++last.index, {term, std::move(record)});
  copy.sync();
  copy.save({{term.roster, {{host, term.roster}}, last}, term});
  copy.mark_committed(last);
}

// The earlier release has passed over it, and it may hold readings that going back has given up.
void set_aside_earlier_conversion(const fs::path& folder) {
  if (!exists(folder / "journal")) return;
  fs::path aside;
  for (int number = 1; exists(aside = folder / fmt::format("journal-before-going-back-{}", number));)
    ++number;
  rename(folder / "journal", aside);
  spdlog::warn("Warning: {} is left from an earlier upgrade, and nothing in it will be delivered",
               aside.string());
}

}  // namespace

void convert_spool(const fs::path& folder, const fs::path& deployment_dir) {
  storage::File lock(folder, storage::File::Mode::read);
  if (!lock.try_lock())
    throw UserError(fmt::format("another gateway is using the spool {}", folder.string()));
  // 0.8.0 got stuck there.
  if (exists(folder / upgrade_folder_name / "moving/journal")) set_aside_earlier_conversion(folder);
  settle_replacement(folder, old_names);
  if (!is_old_spool(folder)) return;
  const Campus campus = campus_of(folder, Deployment(deployment_dir));
  old::Spool former = old::read_spool(folder, campus);
  JournalState state(std::move(former), campus, last_edit_time(folder, Deployment(deployment_dir)));
  const fs::path undelivered = folder / "undelivered.csv";
  set_aside_earlier_conversion(folder);
  replace_files(folder, old_names, [&](const fs::path& draft) {
    gateway::SpoolFolder next(draft, false, fmt::format("{:016x}", state.id));
    // The folder's own must go on telling a copy from the original.
    for (const char* name : {"identity", "identity.2"}) remove(draft / name);
    replace_file(draft / "spool", converted_spool_mark);
    if (state.id != 0) write_journal(state, next);
    if (state.undelivered.size() == 0) return;
    if (exists(undelivered)) copy(undelivered, draft);
    gateway::add_undelivered(draft, state.undelivered, campus);
  });
  spdlog::info("Converted the spool {}", folder.string());
  if (const std::size_t count = state.undelivered.size(); count > 0)
    spdlog::warn("Warning: {} of its readings can no longer be delivered, and are kept in {}", count,
                 undelivered.string());
}

}  // namespace grove::upgrade
