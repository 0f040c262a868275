#pragma once

#include <vector>

// The instruction sets that vector code is compiled for. A file of kernels includes this before Highway.

// The one-lane fallback that Highway picks for GCC 12 cannot view a vector as wider lanes.
#define HWY_BROKEN_EMU128 0
#ifdef __x86_64__
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_AVX3_DL)
#else
#define HWY_COMPILE_ONLY_STATIC
#endif

// Returns a std::vector of `make(name of the instruction set)` for each set that this processor can run, the
// fastest first. `make` is a function in HWY_NAMESPACE. Highway's own dispatch is in libhwy.so, which spends
// 5 ms on measuring its timer whenever it is loaded.
#define GROVE_FOR_SUPPORTED_TARGETS(make)                                \
  [] {                                                                   \
    std::vector made{HWY_STATIC_DISPATCH(make)("baseline")};             \
    GROVE_ADD_TARGET(HWY_CHOOSE_SSE4(make), "x86-64-v2", "SSE4", made)   \
    GROVE_ADD_TARGET(HWY_CHOOSE_AVX2(make), "x86-64-v3", "AVX2", made)   \
    GROVE_ADD_TARGET(HWY_CHOOSE_AVX3(make), "x86-64-v4", "AVX512", made) \
    return made;                                                         \
  }()

// Highway gives null for a set that it has not compiled, since the build's own baseline is higher.
#ifdef __x86_64__
#define GROVE_ADD_TARGET(chosen, level, name, made)                     \
  if (decltype(made)::value_type(*const maker)(const char*) = (chosen); \
      maker != nullptr && __builtin_cpu_supports(level))                \
    (made).insert((made).begin(), maker(name));
#else
#define GROVE_ADD_TARGET(chosen, level, name, made)
#endif
