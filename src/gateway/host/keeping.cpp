#include "gateway/host/keeping.h"

namespace grove::gateway {
namespace {

constexpr Micros least_asking_gap = second;
constexpr Micros longest_asking_gap = 600 * second;

}  // namespace

Unbacked BackupWatch::review(const Host& host, bool is_crowded, std::uint64_t kept_bytes, Micros now) {
  // It shrinks in steps, since the other hosts need a moment to free their room and to say so.
  if (!is_crowded) {
    max_bytes_ = UINT64_MAX;
  } else if (now >= shrunk_at_ + second) {
    shrunk_at_ = now;
    max_bytes_ = kept_bytes - kept_bytes / 8;
  }
  const auto& news = host.last_news();
  return {news ? news->second.steady - news->first.backup_age : -never, max_bytes_};
}

// With no backup it has to ask often, or it would keep far more than its limits.
void BackupWatch::ask_for_news(Host& host, Micros now) {
  const Micros backup_age = host.last_news() ? host.last_news()->first.backup_age : 0;
  if (now < asked_at_ + std::clamp(backup_age / 16, least_asking_gap, longest_asking_gap)) return;
  asked_at_ = now;
  if (!host.membership.question()) host.membership.ask_again();
}

bool has_compared_all_leases(const Admission& admission) {
  const SeatKeeper& seats = admission.seats;
  bool has = seats.has_compared_all();
  admission.spool.for_each_lease([&](const SpooledLease& lease) {
    if (!has || lease.terms().lease.order.history >= seats.history() || !seats.is_undelivered(lease)) return;
    const auto& standings = seats.all_heard().at(lease.terms().segment).leases;
    const auto known = standings.find(lease.token());
    has = known != standings.end() && known->second.state != LeaseStanding::State::waiting;
  });
  return has;
}

}  // namespace grove::gateway
