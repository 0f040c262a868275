#include "gateway/hosts/key_exchange.h"

#include <openssl/crypto.h>

namespace grove::gateway {
namespace {

// The ends' contexts differ, so that neither can send the other's proof back.
Bytes context_of(Bytes secret, bool is_dialler) {
  secret.push_back(is_dialler ? 1 : 0);
  return secret;
}

bool is_same_proof(const std::string& expected, const std::string& given) {
  return !expected.empty() && expected.size() == given.size() &&
         CRYPTO_memcmp(expected.data(), given.data(), given.size()) == 0;
}

}  // namespace

KeyExchange::KeyExchange(const Bytes& secret, bool is_dialler, std::string shown_segment)
    : own_context_(context_of(secret, is_dialler)),
      others_context_(context_of(secret, !is_dialler)),
      shown_segment_(std::move(shown_segment)) {}

void KeyExchange::hear(News news) {
  heard_ = std::move(news);
  reviewed_version_ = 0;
}

std::optional<KeyExchange::News> KeyExchange::review(SegmentKeys& keys) {
  if (reviewed_version_ == keys.version()) return std::nullopt;
  News news{.demanded = keys.chosen()};
  news.demanded.erase(shown_segment_);
  unproved_.clear();
  for (const std::string& segment : news.demanded) {
    if (!has_answered(segment) ||
        !is_same_proof(keys.proof(segment, others_context_), heard_.proofs.at(segment)))
      unproved_.insert(segment);
  }
  if (judge(keys) == Verdict::accepted) {
    for (const std::string& segment : heard_.gained) {
      if (keys.has_key(segment)) keys.gain(segment);
    }
  }
  news.verdict = judge(keys);
  if (news.verdict == Verdict::accepted) news.gained = keys.gained();
  for (const SegmentNames* const segments : {&news.demanded, &heard_.demanded}) {
    for (const std::string& segment : *segments) news.proofs[segment] = keys.proof(segment, own_context_);
  }
  reviewed_version_ = keys.version();
  if (told_ == news) return std::nullopt;
  return told_ = std::move(news);
}

KeyExchange::Verdict KeyExchange::judge(const SegmentKeys& keys) const {
  Verdict verdict = Verdict::accepted;
  for (const std::string& segment : unproved_) {
    if (!keys.guards(segment)) continue;
    if (has_answered(segment)) return Verdict::refused;
    verdict = Verdict::undecided;
  }
  return verdict;
}

KeyExchange::Verdict KeyExchange::outcome() const {
  if (!told_ || told_->verdict == Verdict::undecided || heard_.verdict == Verdict::undecided)
    return Verdict::undecided;
  return std::max(told_->verdict, heard_.verdict);
}

}  // namespace grove::gateway
