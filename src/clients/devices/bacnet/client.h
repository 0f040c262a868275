#pragma once

#include <deque>
#include <map>

#include "clients/devices/bacnet/frames.h"
#include "clients/devices/bacnet/invoke_ids.h"
#include "clients/devices/bacnet/trunk.h"

namespace grove::bacnet {

// One node of a BACnet internetwork. It pairs requests with their answers, one at a time for each device.
// It does no I/O: its driver advances the agenda, also before each datagram.
class Client {
 public:
  using Send = std::function<void(IpAddress to, ByteView datagram)>;
  // Silence is a failure too.
  using OnAnswer = std::function<void(Answer)>;

  // Hears what comes unasked.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_i_am(const Address& source, std::uint32_t instance) = 0;
    virtual void on_notification(const Address& source, ObjectId object) = 0;
    virtual void on_link_result(IpAddress source, std::uint16_t code) = 0;
  };

  // Keeps the references. Draw `first_invoke_id` at random, for an earlier run's answers may be on their way.
  Client(Agenda& agenda, Send send, std::uint8_t first_invoke_id);

  Agenda& agenda() const { return agenda_; }
  Micros now() const { return agenda_.now(); }
  void set_listener(Listener* listener) { listener_ = listener; }

  // Calls back once and later, unless `owner` cancels. The timeout runs from when the request leaves.
  void ask(const void* owner, const Address& device, Request request, Micros timeout, OnAnswer on_answer);
  void cancel(const void* owner, const Address& device);
  void send(IpAddress to, ByteView datagram) const { send_(to, datagram); }

  // Ignores what is malformed, and an answer that suits no request under way.
  void on_datagram(IpAddress sender, ByteView datagram);

 private:
  struct Exchange {
    const void* owner = nullptr;
    Request request;
    Micros timeout = 0;
    OnAnswer on_answer;
    std::optional<std::uint8_t> invoke_id;  // Once it has left.
    Micros asked_at = 0;
    bool awaits_router = false;  // Its timeout runs meanwhile, so that no value is held unchecked.
  };

  struct Peer {
    Peer(Client& client, const Address& address);

    InvokeIds ids;
    std::deque<Exchange> exchanges;  // Only the first can have left.
    Trunk::Standing standing = Trunk::Standing::prompt;
    bool has_missed_answer = false;  // To the last request that left.
    Agenda::Alarm timeout;
  };

  Trunk& trunk_of(const Address& device);
  void begin_first(const Address& device);
  void send_first(const Address& device);
  Exchange end_first(const Address& device, bool is_answered);
  void on_answer(const Address& source, Answer answer);
  void on_router(IpAddress router, const RouterState& state);

  Agenda& agenda_;
  const Send send_;
  const std::uint8_t first_invoke_id_;
  Listener* listener_ = nullptr;
  std::map<Address, Peer> peers_;
  std::map<std::pair<IpAddress, std::uint16_t>, Trunk> trunks_;
};

}  // namespace grove::bacnet
