#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "gateway/admission/admission.h"

namespace grove::gateway {

// The sensors that have had readings at other brokers while one was left out. Brokers may be bridged, so its
// backlog may have copies of those readings. Of any other sensor it has none.
class Detours {
 public:
  // `left_out` are the absent sessions that keep their receipts. Throws MalformedInput.
  void restore(const Spool& spool, const std::string& session, const std::vector<std::string>& left_out);

  // Those of this session's own absence, until its backlog has been read.
  const std::set<std::string>& own() const { return own_; }
  void end_own(std::vector<InputNote>& notes);
  // Notes the batch's sensors for the sessions that are left out.
  void note(const Batch& batch, std::vector<InputNote>& notes);

 private:
  std::string session_;
  std::set<std::string> own_;
  std::map<std::string, std::set<std::string>> others_;
};

}  // namespace grove::gateway
