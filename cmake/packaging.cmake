set(CMAKE_INSTALL_DOCDIR share/doc/grove)
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(programs grove grove-relay grove-collector grove-gateway grove-upgrade)
add_custom_target(programs DEPENDS layers ${programs})
install(TARGETS ${programs})
# The pages keep their places, so that the links between them work.
install(FILES README.md CHANGELOG.md CONTRIBUTING.md packaging/copyright TYPE DOC)
install(DIRECTORY docs examples journal TYPE DOC)
# These libraries are compiled in, so their notices must come with the programs.
foreach(library libcli11-dev libprotozero-dev nlohmann-json3-dev pybind11-dev tao-pegtl-dev)
  install(FILES /usr/share/doc/${library}/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR}/notices RENAME ${library}
          OPTIONAL)
endforeach()
install(DIRECTORY clients/python/src/grove_client DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE
        PATTERN *.so EXCLUDE)
if(TARGET grove_python)
  add_dependencies(programs grove_python)
endif()
install(DIRECTORY packaging/grafana packaging/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/grove)

# The client library, for find_package(Grove) and the target Grove::client.
set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Grove)
add_dependencies(programs grove_shared)
install(TARGETS grove_shared EXPORT Grove INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/grove TYPE INCLUDE)
install(EXPORT Grove NAMESPACE Grove:: FILE GroveConfig.cmake DESTINATION ${package_folder})
write_basic_package_version_file(GroveConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/GroveConfigVersion.cmake DESTINATION ${package_folder})

# Installs grove-<node>@.service, with the remaining arguments as its own lines. Programs are named without
# a path, which systemd looks up under both /usr and /usr/local.
function(grove_unit node)
  list(JOIN ARGN "\n" node_settings)
  configure_file(packaging/node.service.in units/grove-${node}@.service @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/units/grove-${node}@.service DESTINATION lib/systemd/system)
endfunction()

grove_unit(relay "StateDirectory=grove/relays/%i"
           "ExecStart=grove-relay /var/lib/grove/relays/%i/settings.json" "ExecReload=kill -HUP $MAINPID")
grove_unit(collector "StateDirectory=grove/replicas/%i"
           "ExecStart=grove-collector /var/lib/grove/replicas/%i/settings.json" "ExecReload=kill -HUP $MAINPID")
grove_unit(gateway "StateDirectory=grove/gateways/%i" "EnvironmentFile=/etc/grove/gateway-%i.conf"
           "ExecStart=grove gateway $ARGUMENTS --dir /var/lib/grove --spool /var/lib/grove/gateways/%i"
           "ExecReload=kill -HUP $MAINPID"
           "# After a handover, a restart would ask for the sensors again." "RestartPreventExitStatus=0")
install(FILES packaging/grove-backup@.service packaging/grove-backup@.timer packaging/grove-backup@.path
        DESTINATION lib/systemd/system)
install(FILES packaging/grove.sysusers DESTINATION lib/sysusers.d RENAME grove.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME grove)
set(CPACK_PACKAGE_CONTACT "Grove maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Exact counts, means and variances from many sensors")
set(CPACK_PACKAGE_DESCRIPTION "Relays merge readings on their way to a replicated collector.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Browsers still use names such as Asia/Calcutta, which only Debian 12 has in tzdata itself.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "procps, systemd | systemd-sysusers, tzdata, tzdata-legacy | tzdata-bookworm")
# Grove depends on libraft's internals, so the one that it was built with is the only one that will do.
string(APPEND CPACK_DEBIAN_PACKAGE_DEPENDS ", libraft0 (>= ${RAFT_VERSION}), libraft0 (<< ${RAFT_VERSION}.0)")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS iproute2)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "python3, python3-numpy, python3-pandas")
set(control_files postinst prerm triggers)
list(TRANSFORM control_files PREPEND ${PROJECT_SOURCE_DIR}/packaging/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${control_files})
# A file named CPackConfig.cmake makes CMake define its own `package`, which builds the tests and benchmarks too.
file(REMOVE ${PROJECT_BINARY_DIR}/CPackConfig.cmake)
set(CPACK_OUTPUT_CONFIG_FILE ${PROJECT_BINARY_DIR}/package.cmake)
include(CPack)
add_custom_target(package ${CMAKE_CPACK_COMMAND} --config ${CPACK_OUTPUT_CONFIG_FILE} USES_TERMINAL VERBATIM)
add_dependencies(package programs)
