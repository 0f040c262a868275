#pragma once

#include <cstdio>
#include <cstdlib>

namespace grove {

[[noreturn, gnu::cold]] inline void assertion_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: assertion failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace grove

// Checked in every build: a node that stops is survived by design, and one that goes on with a broken
// invariant may save a wrong sum. Never for what a peer or a user sent: see require_format and UserError.
#define GROVE_ASSERT(...) \
  ((__VA_ARGS__) ? void() : ::grove::assertion_failed(#__VA_ARGS__, __FILE__, __LINE__))
