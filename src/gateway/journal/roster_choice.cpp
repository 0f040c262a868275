#include "gateway/journal/roster_choice.h"

#include "gateway/journal/timing.h"

namespace grove::journal {
namespace {

std::vector<HostName> with(std::vector<HostName> hosts, const HostName& another) {
  hosts.insert(std::ranges::lower_bound(hosts, another), another);
  return hosts;
}

bool is_joining(const HostName& host, const Primary& primary, const OtherHosts& others) {
  const auto other = others.find(host);
  return other != others.end() && other->second.can_share_copy() &&
         other->second.status()->stance.would_be_member() && !primary.is_far_behind(host);
}

}  // namespace

std::vector<HostName> RosterChoice::wanted(const Roster& roster, const Primary& primary,
                                           const OtherHosts& others, Micros now) {
  std::erase_if(absent_since_, [&](const auto& entry) { return !roster.has(entry.first); });
  const HostName* spare = nullptr;
  for (const auto& [host, other] : others) {
    if (!primary.is_followed_by(host) || !other.status()->stance.would_be_member() ||
        primary.passes_over(other))
      continue;
    if (other.status()->stance.is_current) {
      absent_since_.clear();
      return with({self_}, host);
    }
    if (spare == nullptr && !roster.has(host) && primary.is_close_behind(host)) spare = &host;
  }
  bool awaits_member = false;
  for (const Roster::Member& member : roster.members) {
    const auto other = others.find(member.host);
    if (member.host == self_ || (other != others.end() && primary.passes_over(other->second))) continue;
    const Micros patience = is_joining(member.host, primary, others) ? max_time_to_join : max_absence;
    awaits_member |= now - absent_since_.try_emplace(member.host, now).first->second < patience;
  }
  if (awaits_member) return roster.names();
  return spare != nullptr ? with(roster.names(), *spare) : std::vector{self_};
}

}  // namespace grove::journal
