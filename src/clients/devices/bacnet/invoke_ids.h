#pragma once

#include <bitset>
#include <cstdint>
#include <unordered_map>
#include <utility>

#include "clients/devices/bacnet/messages.h"

namespace grove::bacnet {

// Numbers the requests to one device. An answer is known only by this byte and by the properties that it
// names. Counting alone could give a request the same number in each poll, and an old answer would then fit.
class InvokeIds {
 public:
  explicit InvokeIds(std::uint8_t first) : next_(first) {}

  // None of the last 48 of an equal request, nor of the last 48 that got no answer.
  std::uint8_t take(const Request& request) {
    if (by_request_.size() == max_requests) older_by_request_ = std::exchange(by_request_, {});
    const std::size_t digest = std::hash<std::string_view>()(as_text(request.parameters));
    by_request_.insert(older_by_request_.extract(digest));
    Recent& used = by_request_[digest];
    while (used.has(next_) || unanswered_.has(next_)) ++next_;
    used.add(next_);
    return next_++;
  }

  void note_unanswered(std::uint8_t id) { unanswered_.add(id); }

 private:
  static constexpr std::size_t max_requests = 4096;

  // Has fewer than 96, so two of them always leave some free.
  class Recent {
   public:
    bool has(std::uint8_t id) const { return newer_[id] || older_[id]; }
    void add(std::uint8_t id) {
      if (newer_.set(id).count() == 48) older_ = std::exchange(newer_, {});
    }

   private:
    std::bitset<256> newer_;
    std::bitset<256> older_;
  };

  std::uint8_t next_;
  Recent unanswered_;
  std::unordered_map<std::size_t, Recent> by_request_;
  std::unordered_map<std::size_t, Recent> older_by_request_;
};

}  // namespace grove::bacnet
