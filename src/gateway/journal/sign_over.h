#pragma once

#include <utility>

#include "gateway/journal/copy.h"
#include "gateway/journal/other_host.h"

namespace grove::journal {

// How one of two members that stops in order lets the other go on alone while the keeper is out of reach:
// docs/dev/journal.md. This has both parts, the giver's and the heir's.
//
// The giver offers, the heir accepts, the giver signs on its disk, and only then does the heir go on. A host
// that is stopping accepts nothing, so the two never sign over to each other.
class SignOver {
 public:
  // Keeps the references.
  SignOver(HostName self, Copy& copy, const OtherHosts& others)
      : self_(std::move(self)), copy_(copy), others_(others) {}

  // False if it was stopping already.
  bool stop() { return !std::exchange(is_stopping_, true); }
  // It has been told to stop, and has yet to find out whether the keeper can do this.
  bool awaits_keeper() const { return is_stopping_ && stage_ == Signing::none && !is_finished_; }
  // The partner can then get a roster of its own.
  void on_keepers_answer() { is_finished_ |= awaits_keeper(); }
  // It neither leads nor follows any more.
  bool has_withdrawn() const { return stage_ != Signing::none; }
  // Nothing is gained if it stays longer.
  bool is_finished() const { return is_finished_; }

  // As the heir, it may commit without its partner.
  bool goes_on_alone() const { return goes_on_alone_; }
  // The partner is back, or there is a later roster. The term must end with this.
  void end_right() { goes_on_alone_ = false; }

  // Call it for each status, since the giver may be gone by the next poll.
  void hear(const HostName& sender, const Status& status, bool is_current);
  // Call it at every poll. It is not `willing` if it is leaving or has no room. Its partner then asks the
  // keeper to drop it, and would have signed over to a host that may be gone.
  void review(bool is_current, bool is_primary, bool is_willing, Micros now);
  void describe(Stance& own) const;
  // The heir, if it is to be asked for. A request from before the signing may have left the giver as the only
  // member.
  std::optional<HostName> rightful_member() const;

  // The other of two members.
  std::optional<HostName> partner() const;

 private:
  const Status* status_of_partner() const;

  HostName self_;
  Copy& copy_;
  const OtherHosts& others_;
  bool is_stopping_ = false;
  Micros stopping_since_ = never;
  Signing stage_ = Signing::none;
  bool is_finished_ = false;
  bool accepts_ = false;
  bool goes_on_alone_ = false;
};

}  // namespace grove::journal
