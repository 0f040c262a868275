#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace grove::gateway {

class WithFolder : public testing::Test {
 protected:
  ~WithFolder() override { std::filesystem::remove_all(folder); }

  std::string pattern = testing::TempDir() + "grove-gateway-XXXXXX";
  const std::filesystem::path folder = ::mkdtemp(pattern.data());
};

}  // namespace grove::gateway
