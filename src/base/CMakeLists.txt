grove_module(base fmt::fmt)
target_compile_definitions(grove_base PRIVATE GROVE_VERSION="${PROJECT_VERSION}")
