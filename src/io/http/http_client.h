#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "io/http/http_reader.h"

namespace grove {

// One request, on a connection of its own, and its answer. Throws ConnectionLost if the server fails to give
// a whole answer, and UserError if the call itself is wrong.
class HttpCall {
 public:
  struct Request {
    std::string url;     // Of the server, such as https://host:7400.
    std::string target;  // Such as /a?b=c, escaped.
    HttpHeaders headers;
    std::optional<std::string_view> body;  // With one, the request is a POST.
    // For https: the server must hold a replica's certificate from this authority. Without one, the system's
    // authorities must vouch for its host name.
    std::filesystem::path authority;
    Micros silence = 10 * second;  // The longest pause of the server.
  };

  // Returns once the head of the answer has come.
  explicit HttpCall(const Request& request);

  int status() const { return answer_.status; }
  const HttpHeaders& headers() const { return answer_.headers; }
  // The next piece of the body, valid until the next call. It is empty only once the body is whole.
  std::string_view read_some();
  // The rest of the body, or a little over `max_bytes` of it.
  std::string read_all(std::size_t max_bytes = SIZE_MAX);

  // Whether the answer has been read to its end, and the server has said that it keeps the connection.
  bool can_ask_again() const { return answer_.keeps_alive && reader_.is_message_whole(); }
  // Makes another request to the same server on this connection, which the server may have closed meanwhile.
  void ask_again(const Request& request);

 private:
  struct Address;
  HttpCall(const Request& request, const Address& address);
  void ask(const Request& request, const Address& address);

  Micros silence_;
  HttpSocket socket_;
  ResponseReader reader_;
  HttpHead answer_;
};

}  // namespace grove
