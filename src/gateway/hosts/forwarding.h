#pragma once

#include "base/codec.h"
#include "io/http/answer_watch.h"
#include "protocol/link/peer_link.h"

// How a host passes HTTP requests to its primary.
namespace grove::gateway::forwarding {

inline constexpr std::size_t max_body_bytes = std::size_t{16} << 20;  // Both before and after decompression.
// Of one host's requests that await their answers.
inline constexpr std::size_t max_bytes_under_way = 2 * max_body_bytes;
// What a request counts for at least, since it takes a thread at the primary.
inline constexpr std::size_t least_request_bytes = std::size_t{64} << 10;

inline constexpr PeerLink::Limits link_limits{.max_frame_bytes = max_body_bytes + least_request_bytes,
                                              .max_silence = never,
                                              .redial_delay = 100 * millisecond};

using RequestId = std::uint64_t;

// A parameter or a header.
struct Field {
  std::string name;
  std::string value;

  GROVE_FIELDS(name, value)
};

struct ToPrimary {
  enum class Kind : std::uint8_t {
    tick,  // By these the primary can tell a request's delay.
    request,
    // What the client's socket shows, once the primary has asked.
    has_arrived,
    has_not_arrived,
    // How the watch of an answer has ended.
    read,
    unknown,
    refused_writes,  // Its body has those that the sender has refused by itself.
    last = refused_writes
  };

  Kind kind = Kind::request;
  RequestId id = 0;
  std::string path;
  std::vector<Field> params;
  std::string body;
  Micros received_at = 0;  // These two are by its host's steady clock.
  Micros sent_at = 0;
  bool has_hung_up = false;  // Its client has, before the answer. Later news of that comes in a tick.

  GROVE_FIELDS(kind, id, path, params, body, received_at, sent_at, has_hung_up)
};

struct FromPrimary {
  enum class Kind : std::uint8_t { answer, error, asks_for_arrival, last = asks_for_arrival };

  Kind kind = Kind::answer;
  RequestId id = 0;
  std::uint16_t status = 0;
  std::vector<Field> headers;
  std::string text;  // The body, or an error's message.
  bool is_watched = false;

  GROVE_FIELDS(kind, id, status, headers, text, is_watched)
};

// Turns another host's steady times into this one's, by the message that was quickest.
class ClockOffset {
 public:
  void note(Micros sent_at, Micros now) {
    offset_ = offset_ ? std::min(*offset_ + now / drift - noted_at_ / drift, now - sent_at) : now - sent_at;
    noted_at_ = now;
  }
  Micros own_time(Micros theirs) const { return theirs + offset_.value_or(0); }

 private:
  static constexpr Micros drift = 2000;  // Two clocks differ by at most one part in this.

  std::optional<Micros> offset_;
  Micros noted_at_ = 0;
};

inline std::size_t weight_of(const std::string& body) { return std::max(body.size(), least_request_bytes); }

void send(PeerLink& link, const auto& message, Micros now) {
  link.send(now, [&](Bytes& frame) {
    ByteWriter out(frame);
    encode(out, message);
  });
}

template <class Message>
void receive(PeerLink& link, ByteView bytes, Micros now, const auto& take) {
  link.receive(bytes, now, [&](ByteView frame) {
    ByteReader in(frame);
    take(decoded<Message>(in));
  });
}

}  // namespace grove::gateway::forwarding
