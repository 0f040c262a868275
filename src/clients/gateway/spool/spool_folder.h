#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "clients/gateway/spool/record_file.h"
#include "clients/gateway/spool/spool_disk.h"
#include "model/campus/campus.h"
#include "results/sqlite.h"

namespace grove::gateway {

// A spool's files, in a folder that this locks.
class SpoolFolder final : public SpoolDisk {
 public:
  // Gives the campus that explains undelivered readings. Called from the thread that writes.
  using CurrentCampus = std::function<std::shared_ptr<const Campus>()>;

  // Refuses a folder that is a copy, unless the operator says that it `was_moved`.
  SpoolFolder(const std::filesystem::path& folder, bool was_moved, CurrentCampus campus);

  void replay(const std::function<void(unsigned format, ByteView record)>& visit) override;
  Bytes read_page(PageKey key) override;
  std::optional<std::uint64_t> page_before(PageKey key) override;
  void write(const SpoolWrite& write) override;

 private:
  void keep(const UndeliveredReadings& readings) const;
  void refuse_other_cells();
  void store_pages(const Checkpoint& checkpoint);
  void note_stored(PageKey key);
  bool may_be_stored(PageKey key);
  template <class Work>
  auto with_pages(Work work);

  std::filesystem::path folder_;
  CurrentCampus campus_;
  storage::File lock_;
  RecordFile log_;
  std::optional<std::uint64_t> stamp_;  // Of the log's first record. The pages name those that they suit.
  std::mutex pages_mutex_;
  sqlite::Connection pages_;
  // By token. Later pages are known to be empty without waiting for a checkpoint's transaction.
  std::map<std::uint64_t, std::uint64_t> last_stored_pages_;
  std::mutex last_stored_mutex_;
};

}  // namespace grove::gateway
