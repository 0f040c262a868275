add_executable(journal_host main.cpp host.cpp faulty_disk.cpp)
target_link_libraries(journal_host PRIVATE grove_journal_files grove_net)
target_link_options(journal_host PRIVATE LINKER:--wrap=pwrite,--wrap=fdatasync,--wrap=fsync)
