#include "io/http/http_reader.h"

#include <fmt/format.h>

#include <utility>

// Beast is slow to compile, so no other file includes it.
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

#include "base/assert.h"
#include "io/http/http_limits.h"

namespace grove {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using boost::beast::string_view;

// Also bounds a chunk's header and the trailers, which the parser takes only whole.
constexpr std::size_t buffer_bytes = 2 * max_head_bytes;

std::string_view standard(string_view text) { return {text.data(), text.size()}; }

[[noreturn]] void refuse_large_head() {
  throw HttpError(431, fmt::format("the URL and at most {} headers may take {} KiB together", max_headers,
                                   max_head_bytes >> 10));
}

}  // namespace

template <bool reads_requests>
class HttpReader<reads_requests>::Parser final : public http::basic_parser<reads_requests> {
 public:
  Parser() {
    this->header_limit(max_head_bytes);
    this->body_limit(UINT64_MAX);  // The caller sets one, once it knows the route.
  }

  HttpHead head;
  std::string_view piece;

 private:
  void on_request_impl(http::verb, string_view method, string_view target, int version,
                       error_code&) override {
    head = {.method = std::string(method), .target = std::string(target), .knows_chunks = version > 10};
  }
  void on_response_impl(int status, string_view, int, error_code&) override { head.status = status; }
  void on_field_impl(http::field field, string_view name, string_view value, error_code& error) override {
    if (this->is_header_done()) return;  // A trailer.
    if (head.headers.size() == max_headers) error = http::error::header_limit;
    // Beast would take such a message for one without a body.
    if (field == http::field::transfer_encoding && !boost::beast::iequals(value, "chunked")) {
      error = http::error::bad_transfer_encoding;
    }
    head.headers.emplace_back(standard(name), standard(value));
  }
  std::size_t on_body_impl(string_view bytes, error_code&) override {
    return (piece = standard(bytes)).size();
  }
  std::size_t on_chunk_body_impl(std::uint64_t, string_view bytes, error_code&) override {
    return (piece = standard(bytes)).size();
  }
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(std::uint64_t, string_view, error_code&) override {}
  void on_finish_impl(error_code&) override {}
};

template <bool reads_requests>
HttpReader<reads_requests>::HttpReader(HttpSocket& socket)
    : socket_(socket), buffer_(std::make_unique_for_overwrite<char[]>(buffer_bytes)) {}

template <bool reads_requests>
HttpReader<reads_requests>::~HttpReader() = default;

template <bool reads_requests>
bool HttpReader<reads_requests>::receive(Micros deadline) {
  const std::size_t kept = unread_.size();
  if (kept == buffer_bytes) throw HttpError(400, "a chunk's header or the trailers are too long");
  if (kept != 0) std::memmove(buffer_.get(), unread_.data(), kept);
  unread_ = {buffer_.get(), kept};
  unread_ = {buffer_.get(), kept + socket_.read_some({buffer_.get() + kept, buffer_bytes - kept}, deadline)};
  return unread_.size() > kept;
}

template <bool reads_requests>
std::size_t HttpReader<reads_requests>::advance(Micros deadline) {
  error_code error = http::error::need_more;
  const std::size_t taken =
      unread_.empty() ? 0 : parser_->put(boost::asio::buffer(unread_.data(), unread_.size()), error);
  unread_.remove_prefix(taken);
  if (error == http::error::need_more) {
    if (receive(deadline)) return taken;
    if (!parser_->is_header_done() || !parser_->need_eof()) throw HttpError(400, "the message ends early");
    parser_->put_eof(error);
  }
  if (error == http::error::header_limit) refuse_large_head();
  if (error) throw HttpError(400, "the message is not valid HTTP: " + error.message());
  return taken;
}

template <bool reads_requests>
bool HttpReader<reads_requests>::await_message(Micros deadline) {
  return has_unread_bytes() || receive(deadline);
}

template <bool reads_requests>
HttpHead HttpReader<reads_requests>::read_head(Micros deadline) {
  GROVE_ASSERT(!parser_ || is_message_whole());
  parser_ = std::make_unique<Parser>();
  // Beast's own limit starts again with each header that it takes.
  for (std::size_t size = 0; !parser_->is_header_done();) {
    size += advance(deadline);
    if (size > max_head_bytes) refuse_large_head();
  }
  HttpHead& head = parser_->head;
  if (const auto length = parser_->content_length()) head.content_length = *length;
  head.keeps_alive = parser_->keep_alive();
  return std::move(head);
}

template <bool reads_requests>
std::string_view HttpReader<reads_requests>::read_body(Micros deadline) {
  GROVE_ASSERT(parser_ && parser_->is_header_done());
  while (parser_->piece.empty() && !is_message_whole()) advance(deadline);
  return std::exchange(parser_->piece, {});
}

template <bool reads_requests>
bool HttpReader<reads_requests>::is_message_whole() const {
  return parser_ && parser_->is_done();
}

template class HttpReader<true>;
template class HttpReader<false>;

std::string_view reason_phrase(int status) {
  return standard(http::obsolete_reason(http::int_to_status(status)));
}

}  // namespace grove
