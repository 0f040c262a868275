#pragma once

#include <deque>

#include "model/campus/edit_sequence.h"
#include "sim_gateway/scene.h"

namespace grove::sim {

// A directory's records of its edits, by version. Its campus is the world's.
using EditRecords = std::map<std::uint32_t, PastEdit>;

// One run of `grove apply`.
class ApplyCommand {
 public:
  // Keeps the references. Throws UserError if the edit is refused.
  ApplyCommand(Scene& scene, ReplicaNode& leader, EditRecords& records, const Campus& as_written);

  // False once it has succeeded or failed.
  bool advance();

 private:
  // It has its own campus, to which its step refers.
  struct Request {
    explicit Request(const EditStep& given)
        : campus(std::make_shared<const Campus>(given.campus)),
          step{*campus, given.lost_ids, given.lost_round, given.needs_record} {}

    std::shared_ptr<const Campus> campus;
    EditStep step;
  };

  void send_next();

  Scene& scene_;
  ReplicaNode& leader_;
  const std::uint64_t term_ = leader_.disk.term();
  EditRecords& records_;
  std::deque<Request> requests_;  // The first has been sent.
};

}  // namespace grove::sim
