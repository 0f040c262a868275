find_path(HIGHWAY_HEADERS hwy/highway.h REQUIRED)
grove_module(moments grove_base)
target_include_directories(grove_moments SYSTEM PRIVATE ${HIGHWAY_HEADERS})
