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
    request,
    // What the client's socket shows, once the primary has asked.
    has_arrived,
    has_not_arrived,
    // How the watch of an answer has ended.
    read,
    unread,
    unknown,
    last = unknown
  };

  Kind kind = Kind::request;
  RequestId id = 0;
  std::string path;
  std::vector<Field> params;
  std::string body;

  GROVE_FIELDS(kind, id, path, params, body)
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
