#include "nodes/api/query.h"

#include <gmock/gmock.h>

namespace grove {
namespace {

// Each name costs a pass over all series.
TEST(Filter, GroupsByEachTagOnce) {
  HttpRequest request;
  request.params.emplace("group_by", "id,floor,id,id");
  EXPECT_THAT(filter_of(request, {}).group_by.value(), testing::ElementsAre("id", "floor"));
}

}  // namespace
}  // namespace grove
