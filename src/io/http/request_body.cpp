#include "io/http/request_body.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <isa-l/igzip_lib.h>

#include <boost/endian/conversion.hpp>

#include "io/net/event_loop.h"

namespace grove {
namespace {

// Every connection may hold this much, so that large bodies shut out no small ones.
constexpr std::size_t free_bytes = 64 << 10;

}  // namespace

RequestBody::RequestBody(const HttpHead& head, const HttpRequest& request, const HttpRoute& route,
                         Quota& memory)
    : max_bytes_(route.max_body_bytes), stated_bytes_(head.content_length.value_or(0)), memory_(memory) {
  const std::string encoding = absl::AsciiStrToLower(std::string(request.header("Content-Encoding")));
  is_zipped_ = encoding == "gzip" || encoding == "x-gzip";
  if (!is_zipped_ && !encoding.empty() && encoding != "identity" && encoding != route.own_encoding) {
    throw HttpError(415, "send the body plain or in gzip");
  }
  if (stated_bytes_ > max_bytes_) refuse_as_too_large();
}

std::string RequestBody::read(RequestReader& reader, const HttpLimits& limits) {
  std::string body;
  body.reserve(stated_bytes_);
  Micros deadline = EventLoop::now() + limits.stall;
  for (std::string_view piece; !(piece = reader.read_body(deadline)).empty();) {
    if (piece.size() > max_bytes_ - body.size()) refuse_as_too_large();
    charge(piece.size());
    body += piece;
    const auto earned = static_cast<Micros>(piece.size() * second / limits.least_bytes_per_s);
    deadline = std::min(deadline + earned, EventLoop::now() + limits.stall);
  }
  if (is_zipped_ && !body.empty()) return gunzip(std::move(body));
  return body;
}

std::string RequestBody::gunzip(std::string zipped) {
  auto* const input = reinterpret_cast<std::uint8_t*>(zipped.data());
  // A member ends with its inflated size, and most bodies have one member.
  const std::size_t stated =
      zipped.size() < 4 ? 0 : boost::endian::load_little_u32(input + zipped.size() - 4);
  std::string text;
  std::size_t filled = 0;
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->crc_flag = ISAL_GZIP;
  state->next_in = input;
  state->avail_in = static_cast<std::uint32_t>(zipped.size());
  while (true) {
    if (filled == text.size()) {
      const std::size_t room = std::min(std::max(stated, 2 * filled), max_bytes_) + 1;
      charge(room - filled);
      text.resize(room);
    }
    state->next_out = reinterpret_cast<std::uint8_t*>(text.data()) + filled;
    state->avail_out = static_cast<std::uint32_t>(text.size() - filled);
    const bool is_valid = isal_inflate(state.get()) == ISAL_DECOMP_OK;
    filled = text.size() - state->avail_out;
    if (filled > max_bytes_) refuse_as_too_large();
    const bool has_ended = state->block_state == ISAL_BLOCK_FINISH;
    if (!is_valid || (!has_ended && state->avail_out != 0))
      throw HttpError(400, "the body is not one whole gzip stream");
    if (!has_ended) continue;
    if (state->avail_in == 0) break;
    isal_inflate_reset(state.get());
    state->crc_flag = ISAL_GZIP;
  }
  text.resize(filled);
  return text;
}

void RequestBody::charge(std::size_t bytes) {
  charged_bytes_ += bytes;
  if (charged_bytes_ > free_bytes && !memory_.try_take(bytes)) {
    throw HttpError(503, "too many large requests are in progress; try again");
  }
}

void RequestBody::refuse_as_too_large() const {
  if (max_bytes_ == 0) throw HttpError(413, "this request takes no body");
  throw HttpError(413,
                  fmt::format("the body may hold {} bytes at most, also once it is inflated", max_bytes_));
}

}  // namespace grove
