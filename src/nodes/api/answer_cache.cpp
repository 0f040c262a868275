#include "nodes/api/answer_cache.h"

#include <absl/strings/match.h>

#include "io/http/access_check.h"
#include "store/snapshot.h"

namespace grove {
namespace {

constexpr std::size_t bytes_per_entry = 512;  // Besides its texts.

// Each part has its length in front, so no two requests get the same.
std::string key_of(const HttpRequest& request) {
  Bytes key;
  key.reserve(256);
  ByteWriter out(key);
  out.text(request.path);
  out.text(request.body);
  const std::optional<std::string_view> start = find_header(request.headers, "Last-Event-ID");
  encode_all(out, start.has_value(), std::string(start.value_or("")), request.params.size());
  for (const auto& [name, value] : request.params) encode_all(out, name, value);
  if (request.limit) {
    out.text(limited_token_of(request).value_or(""));
    for (const auto& [name, values] : *request.limit) {
      encode_all(out, name, values.size());
      for (const std::string& value : values) out.text(value);
    }
  }
  return std::string(as_text(key));
}

}  // namespace

bool refuses_cached(const HttpRequest& request) {
  return absl::StrContains(std::string(request.header("Cache-Control")), "no-cache");
}

void AnswerCache::drop(Entries::iterator entry) {
  bytes_ -= entry->bytes;
  by_key_.erase(entry->key);
  entries_.erase(entry);
}

std::shared_ptr<const AnswerCache::Answer> AnswerCache::find(const HttpRequest& request, const View& view,
                                                             std::int64_t setting) {
  if (refuses_cached(request)) return nullptr;
  const std::string key = key_of(request);
  const std::lock_guard lock(mutex_);
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return nullptr;
  const Entry& entry = *found->second;
  if (entry.timeline.lock() != view.timeline || entry.horizon != view.snapshot->manifest().horizon ||
      entry.setting != setting)
    return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return entry.answer;
}

void AnswerCache::keep(const HttpRequest& request, const View& view, const HttpHeaders& headers,
                       std::string_view text, std::int64_t setting) {
  if (text.size() > max_answer_bytes) return;
  Entry entry{key_of(request), view.timeline, view.snapshot->manifest().horizon, setting,
              std::make_shared<const Answer>(headers, std::string(text))};
  entry.bytes = bytes_per_entry + entry.key.size() + text.size();
  for (const auto& [name, value] : headers) entry.bytes += name.size() + value.size();

  const std::lock_guard lock(mutex_);
  if (const auto old = by_key_.find(entry.key); old != by_key_.end()) drop(old->second);
  bytes_ += entry.bytes;
  entries_.push_front(std::move(entry));
  by_key_.emplace(entries_.front().key, entries_.begin());
  while (bytes_ > max_bytes_) drop(std::prev(entries_.end()));
}

}  // namespace grove
