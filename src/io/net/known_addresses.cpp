#include "io/net/known_addresses.h"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <cstring>

#include "base/machine.h"

namespace grove {
namespace {

// A dial that has an address to fall back on spends only this part of its patience on the name server.
constexpr Micros lookups_per_patience = 6;

auto same_as(const SocketAddress& address) {
  return [&address](const SocketAddress& other) {
    return address.size == other.size && std::memcmp(&address.storage, &other.storage, other.size) == 0;
  };
}

}  // namespace

void KnownAddresses::refresh() {
  take_answer();
  if (!lookup_.valid()) lookup_ = resolver_(endpoint_);
}

void KnownAddresses::take_answer() {
  if (!lookup_.valid() || lookup_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
  const Lookup lookup = std::exchange(lookup_, {});
  try {
    const std::vector<SocketAddress>& found = lookup.get();
    // The known ones keep their order, or a dead address that is listed first would be tried for ever.
    std::erase_if(addresses_, [&](const auto& known) { return std::ranges::none_of(found, same_as(known)); });
    for (const SocketAddress& address : found) {
      if (std::ranges::none_of(addresses_, same_as(address))) addresses_.push_back(address);
    }
    lookup_failure_.clear();
  } catch (const UserError& error) {
    lookup_failure_ = error.what();
  }
}

std::optional<SocketAddress> KnownAddresses::choose(Micros waited, Micros patience) {
  take_answer();
  if (lookup_.valid()) {
    if (waited <= (addresses_.empty() ? patience : patience / lookups_per_patience)) return std::nullopt;
    lookup_failure_ = fmt::format("looking up {} timed out", endpoint_.host);
  }
  if (addresses_.empty()) throw UserError(lookup_failure_);
  return addresses_.front();
}

void KnownAddresses::note_failure(const SocketAddress& address) {
  const auto failed = std::ranges::find_if(addresses_, same_as(address));
  if (failed != addresses_.end()) std::rotate(failed, failed + 1, addresses_.end());
}

std::string KnownAddresses::explain(const std::string& reason, const SocketAddress& address) const {
  char number[NI_MAXHOST] = "";
  getnameinfo(reinterpret_cast<const sockaddr*>(&address.storage), address.size, number, sizeof number,
              nullptr, 0, NI_NUMERICHOST);
  if (endpoint_.host == number) return reason;
  if (lookup_failure_.empty())
    return fmt::format("{} (at {}, an address of {})", reason, number, endpoint_.host);
  return fmt::format("{} (at {}, a remembered address: {})", reason, number, lookup_failure_);
}

}  // namespace grove
