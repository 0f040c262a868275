find_path(HIGHWAY_HEADERS hwy/highway.h REQUIRED)
grove_module(rows grove_moments)
target_include_directories(grove_rows SYSTEM PRIVATE ${HIGHWAY_HEADERS})
