#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "io/http/http_message.h"
#include "io/http/http_socket.h"

namespace grove {

// What comes before a message's body.
struct HttpHead {
  std::string method;  // Of a request, like the target.
  std::string target;
  int status = 0;  // Of a response.
  HttpHeaders headers;
  std::optional<std::uint64_t> content_length;
  bool knows_chunks = false;  // HTTP/1.1 and not 1.0.
  bool keeps_alive = false;
};

// Reads one message after another from a socket, in bounded memory. Throws HttpError for a message that is
// malformed, cut short or has too large a head, and ConnectionLost.
template <bool reads_requests>
class HttpReader {
 public:
  explicit HttpReader(HttpSocket& socket);
  ~HttpReader();

  // Whether another message begins before the stream ends.
  bool await_message(Micros deadline);
  HttpHead read_head(Micros deadline);
  // The next piece of the body, valid until the next call. It is empty only once the body is whole.
  std::string_view read_body(Micros deadline);

  bool is_message_whole() const;
  bool has_unread_bytes() const { return !unread_.empty(); }

 private:
  class Parser;

  bool receive(Micros deadline);
  // Returns how many bytes the parser took.
  std::size_t advance(Micros deadline);

  HttpSocket& socket_;
  std::unique_ptr<char[]> buffer_;
  std::string_view unread_;  // In the buffer.
  std::unique_ptr<Parser> parser_;
};

using RequestReader = HttpReader<true>;
using ResponseReader = HttpReader<false>;

// Such as "Not Found".
std::string_view reason_phrase(int status);

}  // namespace grove
