#include "gateway/process/slow_hosts.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace grove::gateway {

void SlowHosts::review(const journal::Journal& journal, const HostRecord& record,
                       const std::string& own_address) {
  const std::vector<journal::HostName> slow = journal.slow_hosts();
  std::optional<Trouble> trouble;
  if (!slow.empty()) {
    const auto other = std::ranges::find(record.others, slow.front(), &journal::HostEntry::name);
    trouble = {"slow_disk", slow.size(),
               fmt::format("has a slow disk on its host {:.60}: {}",
                           other == record.others.end() ? own_address : other->address,
                           journal.copy().roster().has(slow.front())
                               ? "readings wait for that host, since it cannot be left out now"
                               : "that host keeps no copy until the disk is well")};
  }
  const std::scoped_lock lock(mutex_);
  if (trouble && (!trouble_ || trouble->text != trouble_->text))
    spdlog::warn("this gateway {}", trouble->text);
  trouble_ = std::move(trouble);
  syncs_ = journal.syncs();
}

std::optional<Trouble> SlowHosts::trouble() const {
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

TimeSpent SlowHosts::syncs() const {
  const std::scoped_lock lock(mutex_);
  return syncs_;
}

}  // namespace grove::gateway
