#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "io/deploy/deployment.h"

namespace grove::gateway {

// TLS shows one segment's key. By these a host shows the others to one that has them too. They name no
// segment.
class KeyProofs {
 public:
  explicit KeyProofs(Deployment deployment) : deployment_(std::move(deployment)) {}

  // Of a segment whose key this machine lacks, it can check nothing.
  bool has_key(const std::string& segment) const;
  // A frame with a proof of every key on this machine. `context` must be of one end of one connection.
  Bytes prove(ByteView context) const;
  // The first of these segments whose key that frame does not prove.
  std::optional<std::string> first_unproved(const std::vector<std::string>& segments, ByteView frame,
                                            ByteView context) const;

 private:
  std::filesystem::path key_file(const std::string& segment) const;

  Deployment deployment_;
};

// Moves the start of `bytes` to `begun`. True once that is a whole frame. Throws MalformedInput.
bool gather_proofs(Bytes& begun, ByteView& bytes);

}  // namespace grove::gateway
