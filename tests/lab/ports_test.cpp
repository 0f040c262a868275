#include <gtest/gtest.h>

#include "lab/cluster/layout.h"

namespace grove::lab {
namespace {

TEST(Ports, LabsThatStartTogetherGetDifferentOnes) {
  const LabNames names(Deployment("same-hash"));
  const PortBlock starting = find_free_ports(names, 1);
  EXPECT_NE(find_free_ports(names, 1).first, starting.first);
}

}  // namespace
}  // namespace grove::lab
