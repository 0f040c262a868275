#pragma once

#include "clients/devices/bacnet/client.h"

namespace grove::bacnet {

using Warn = std::function<void(const std::string&)>;

struct Audience {
  Reach reach = Reach::subnet;
  IpAddress address;
};

// Sends Who-Is, and stays registered as a foreign device with each BBMD, which passes on the answers.
class Broadcaster {
 public:
  // Keeps the reference.
  Broadcaster(Client& client, std::vector<Audience> audiences, Warn warn);

  void ask_who_is(InstanceRange devices);
  void on_link_result(IpAddress source, std::uint16_t code);

 private:
  struct Bbmd {
    bool owes_answer = false;
    bool is_failing = false;
  };

  void register_all();
  void note_failure(IpAddress bbmd, const std::string& cause);

  Client& client_;
  const std::vector<Audience> audiences_;
  const Warn warn_;
  std::map<IpAddress, Bbmd> bbmds_;
  Agenda::Alarm renewal_;
};

}  // namespace grove::bacnet
