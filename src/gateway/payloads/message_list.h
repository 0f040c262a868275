#pragma once

#include <functional>
#include <string>
#include <vector>

#include "gateway/payloads/message.h"

namespace grove::gateway {

// The messages of one JSON array, some of which may describe the others. Keeps its memory for the next.
class MessageList {
 public:
  void clear();
  void add(const Message& message);
  // Each gets what the others say of it, as tags. Returns what is wrong with the list, or null.
  const char* pass_on(const std::function<void(Message&)>& take);

 private:
  // What a record of SenML (RFC 8428) leaves to those after it.
  struct Base {
    std::string_view unit;
    std::string_view time;
  };

  std::vector<const Message*> find_descriptions() const;
  void inherit(Message& record, Base& base);

  std::vector<Message> messages_;
  std::size_t count_ = 0;
  Message whole_;
  std::string time_;
};

}  // namespace grove::gateway
