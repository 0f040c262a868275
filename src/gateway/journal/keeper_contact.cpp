#include "gateway/journal/keeper_contact.h"

#include "gateway/journal/timing.h"

namespace grove::journal {
namespace {

// So long that all hosts have noticed an outage of the whole site, or its end, before any acts on it.
constexpr Micros time_to_be_sure = 2 * calm_request_interval;

}  // namespace

bool KeeperContact::take_turn(Revision roster, bool is_urgent, Micros now) {
  const bool is_overdue = now - unanswered_since_ >= max_silence;
  answered_since_ = is_overdue ? never : std::min(answered_since_, now);
  uplink_ = Uplink::unsure;
  if (now - answered_since_ >= time_to_be_sure) uplink_ = Uplink::works;
  if (now - unanswered_since_ >= time_to_be_sure) uplink_ = Uplink::out;

  const Micros interval = is_urgent                    ? urgent_request_interval
                          : unanswered_since_ != never ? max_absence
                                                       : calm_request_interval;
  if (asked_at_ && now - *asked_at_ < interval && !(is_urgent && roster != asked_about_)) return false;
  asked_at_ = now;
  asked_about_ = roster;
  unanswered_since_ = std::min(unanswered_since_, now);
  return true;
}

}  // namespace grove::journal
