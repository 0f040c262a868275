#include "gateway/process/segment_guard.h"

#include <spdlog/spdlog.h>

#include "io/deploy/files.h"

namespace grove::gateway {
namespace {

SegmentKeys::ReadKey key_reader(const Deployment& deployment) {
  return [deployment](const std::string& segment) -> std::optional<std::string> {
    try {
      return read_text_file(deployment.credentials({Peer::Role::source, segment}).key);
    } catch (const UserError&) {
      return std::nullopt;
    }
  };
}

SegmentNames chosen_segments(const Host& host) {
  const Campus& campus = *host.campus();
  SegmentNames names;
  for (const SegmentId id : SegmentIndex(campus).matching(host.settings.choice.segments)) {
    if (!campus.segments[id].relays.empty()) names.insert(campus.segments[id].name);
  }
  return names;
}

}  // namespace

SegmentGuard::SegmentGuard(const Deployment& deployment, SpoolFolder& folder, HostNetwork& network)
    : folder_(folder), network_(network), keys_(network.keys()) {
  keys_ = SegmentKeys(key_reader(deployment));
  follow_record();
}

void SegmentGuard::follow_record() {
  if (std::exchange(journal_, folder_.record().journal) == journal_) return;
  keys_.set_gained(folder_.gained_segments().value_or(SegmentNames()));
  leased_count_ = 0;
}

void SegmentGuard::exchange(Host& host) {
  has_all_inputs_ = host.settings.has_all_inputs();
  const std::set<SegmentId>& leased = host.membership.leased_segments();
  if (std::exchange(campus_, host.campus()) != campus_) {
    network_.choose(chosen_segments(host));
    leased_count_ = 0;
    // A folder that does not list them may have readings of any.
    if (!folder_.gained_segments()) keys_.set_gained(keys_.chosen());
  }
  // A new host hears of these from the collector, and so follows no primary that lacks their keys.
  if (host.membership.record().journal == journal_ &&
      std::exchange(leased_count_, leased.size()) != leased.size()) {
    for (const SegmentId id : leased) {
      if (id < campus_->segments.size() && keys_.chosen().contains(campus_->segments[id].name))
        keys_.gain(campus_->segments[id].name);
    }
  }
  if (std::exchange(told_version_, stored_version_) != stored_version_)
    host.set_gained_segments(folder_.gained_segments().value_or(SegmentNames()));
}

void SegmentGuard::review(const journal::Journal* journal) {
  std::vector<Trouble> troubles;
  if (stored_version_ != keys_.version()) {
    network_.review_keys();  // Until then no host is known to lack the key of a newly chosen segment.
    awaited_ = keys_.chosen();
    std::erase_if(awaited_, [&](const std::string& segment) { return keys_.gained().contains(segment); });
  }
  if (journal != nullptr && journal->is_serving()) {
    for (const std::string& segment : awaited_) {
      const std::optional<std::string> reason = hindrance(segment, *journal);
      if (!reason) keys_.gain(segment);
      if (!reason || reason->empty() || !troubles.empty()) continue;
      troubles.push_back({"awaited_key", 1,
                          fmt::format("does not serve the segment {:.100} yet, since {}", segment, *reason)});
    }
    if (const std::optional<journal::HostName> host = network_.host_with_other_keys()) {
      troubles.push_back({"unequal_keys", 1,
                          fmt::format("gives no copy to its host {}, whose keys differ. Install the newest "
                                      "bundles on all its hosts",
                                      describe(*host))});
    }
  }
  if (std::exchange(stored_version_, keys_.version()) != keys_.version()) {
    folder_.save_gained_segments(keys_.gained());
    std::erase_if(awaited_, [&](const std::string& segment) { return keys_.gained().contains(segment); });
    // A host that connects from now on needs the new keys, and the others must hear of them before any
    // record.
    network_.review_keys();
  }
  const std::scoped_lock lock(mutex_);
  for (const Trouble& trouble : troubles) {
    if (std::ranges::count(troubles_, trouble.text, &Trouble::text) == 0)
      spdlog::warn("this gateway {}", trouble.text);
  }
  troubles_ = std::move(troubles);
}

// Nothing if the segment may be gained. The text is empty while a proof is on its way.
std::optional<std::string> SegmentGuard::hindrance(const std::string& segment,
                                                   const journal::Journal& journal) const {
  for (const auto& [host, other] : journal.others()) {
    // A host that is away must show the key when it returns. But a reserve that lacks inputs would then keep
    // out the one host that can take readings.
    if (!other.status() && !has_all_inputs_) return fmt::format("its host {} is away", describe(host));
    const KeyExchange* const exchange = network_.exchange_without_proof(host, segment);
    if (exchange == nullptr) continue;
    if (!exchange->has_answered(segment)) return "";
    if (!keys_.has_key(segment)) return "the host that serves lacks its key. Install the newest bundles";
    return fmt::format(
        "its host {} lacks the key of segment {:.100}, or has another. Install the newest bundles, or stop "
        "that host",
        describe(host), segment);
  }
  return std::nullopt;
}

std::string SegmentGuard::describe(const journal::HostName& host) const {
  const std::vector<journal::HostEntry>& others = folder_.record().others;
  const auto entry = std::ranges::find(others, host, &journal::HostEntry::name);
  return fmt::format("{:.60}", entry == others.end() ? host : entry->address);
}

std::vector<Trouble> SegmentGuard::troubles() const {
  const std::scoped_lock lock(mutex_);
  return troubles_;
}

}  // namespace grove::gateway
