#pragma once

#include <set>
#include <string>
#include <vector>

#include "clients/gateway/leases/bequeathed_notes.h"

namespace grove::gateway {

// What a gateway has as a whole, and not under one lease: its inputs' notes and its parked readings. Any
// lease may fail to reach the successor, so several goodbyes carry a copy, and every one says which service
// the newest copy is of.
struct Estate {
  Service service;
  bool ends_service = false;  // If not, its gateway only gives up this segment.
  Bytes contents;             // Compressed. Empty if this is no copy.

  std::vector<std::uint64_t> leaving;  // The incarnations of its gateway's leases, which follow.
  // Of retries. They go only once every reading is saved, since a lease that has some may yet be retired.
  std::vector<Bytes> proofs;

  // From a gateway of 0.4.0, whose service comes before all that are numbered.
  static Estate of_notes(BequeathedNotes notes);

  GROVE_FIELDS(service, ends_service, contents, leaving, proofs)
};

// Keeps the spool's notes true of the brokers' sessions as these change hands. Notes are true only while no
// other gateway has served since they were written: old receipts would count a redelivery twice, and old
// births would read data under the wrong sensors. Whoever serves has a lease, so the next grant of that
// segment gives it away.
class EstateKeeper {
 public:
  // Keeps the references.
  EstateKeeper(Spool& spool, const std::vector<std::string>& sessions) : spool_(spool), sessions_(sessions) {}

  // Call it as the gateway begins to serve, and at each grant while it does.
  void note_serving();
  // `left_behind` gets what is too large.
  Bytes contents(std::vector<std::string>& left_behind) const;
  // They only turn a refusal into a success, so these are the newest that fit.
  std::vector<Bytes> proofs(std::size_t max_bytes) const;
  Service service() const;

  struct Outcome {
    bool has_new_proofs = false;
    // A lease of the predecessor has ended with no goodbye, so a receipt may be for a reading that is lost.
    bool was_cut_short = false;
    // Another gateway has read from the brokers unknown to this one, and may have had the same messages.
    bool has_overlapped = false;
    std::vector<Deferred> parked;
  };
  // For a grant. Of a last holder that left nothing, only the service is known. Throws MalformedInput.
  Outcome inherit(const Estate& estate, bool inputs_run);

  // An edit has left the gateway no lease for now. It is its own successor, unless a grant tells of another.
  void suspend();
  // The gateway has no lease left, and cannot know who has the sessions next.
  void forget();
  // Leaves an empty note, which also tells the input to forget a spool of format 1's receipts.
  void clear_note(const std::string& key);

 private:
  void forget_sessions(bool keeps_wills);
  void doubt_backlogs();

  Spool& spool_;
  const std::vector<std::string>& sessions_;
  std::set<std::uint64_t> silent_leases_;  // The incarnations of those that left nothing.
};

}  // namespace grove::gateway
