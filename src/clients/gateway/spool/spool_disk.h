#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "clients/gateway/spool/undelivered.h"

namespace grove::gateway {

inline constexpr unsigned spool_format = 7;

// Names one page of a lease's filled cells.
struct PageKey {
  std::uint64_t token = 0;
  std::uint64_t number = 0;

  auto operator<=>(const PageKey&) const = default;
};

struct StoredPage {
  PageKey key;
  Bytes bytes;
};

// Replaces the log of changes, so that it stays short.
struct Checkpoint {
  std::vector<StoredPage> pages;
  std::vector<PageKey> first_kept;  // For each lease. Earlier pages and those of other tokens can go.
  Bytes snapshot;
};

// Each part must be durable before the next is begun: a reading leaves the log only once it is kept
// elsewhere, and no cell may count as filled by a reading that a crash could take back.
struct SpoolWrite {
  UndeliveredReadings undelivered;
  Bytes changes;  // One record, stored whole or not at all.
  std::optional<Checkpoint> checkpoint;
};

// Where a spool is stored. Failures throw UserError.
class SpoolDisk {
 public:
  virtual ~SpoolDisk() = default;

  // Passes on the stored records in order. They are durable, whatever became of their first sync.
  virtual void replay(const std::function<void(unsigned format, ByteView record)>& visit) = 0;
  // Empty if there is none. May be called during another thread's write().
  virtual Bytes read_page(PageKey key) = 0;
  // The number of the token's last stored page before this one, if any. Likewise.
  virtual std::optional<std::uint64_t> page_before(PageKey key) = 0;
  virtual void write(const SpoolWrite& write) = 0;
};

}  // namespace grove::gateway
