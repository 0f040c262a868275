#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/bytes.h"

namespace grove::gateway {

using SegmentNames = std::set<std::string>;

// A host's keys, and which of them another host must have too before readings pass between the two.
class SegmentKeys {
 public:
  // Nothing if this machine lacks the segment's key.
  using ReadKey = std::function<std::optional<std::string>(const std::string& segment)>;

  SegmentKeys() = default;
  explicit SegmentKeys(ReadKey read_key) : read_key_(std::move(read_key)) {}

  // The segments that this host has been told to serve.
  const SegmentNames& chosen() const { return chosen_; }
  void set_chosen(SegmentNames segments);
  // Those whose readings its journal has ever been allowed to take.
  const SegmentNames& gained() const { return gained_; }
  void set_gained(SegmentNames segments);
  void gain(const std::string& segment);
  // Whether another host needs this key. Nothing can be checked against a key that this machine lacks.
  bool guards(const std::string& segment) const {
    return chosen_.contains(segment) && gained_.contains(segment) && has_key(segment);
  }

  // Reads the keys of the chosen segments and of these anew. One that has become unreadable stays as it was.
  void read_keys(const SegmentNames& others);
  bool has_key(const std::string& segment) const { return keys_.contains(segment); }
  // Only a holder of the key can make it. It is empty without the key.
  std::string proof(const std::string& segment, ByteView context) const;

  // It rises with each change.
  std::uint64_t version() const { return version_; }

 private:
  ReadKey read_key_ = [](const std::string&) { return std::nullopt; };
  SegmentNames chosen_;
  SegmentNames gained_;
  std::map<std::string, std::string> keys_;
  std::uint64_t version_ = 1;
};

}  // namespace grove::gateway
