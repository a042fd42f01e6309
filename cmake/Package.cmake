# `cmake --install`, and a Debian package from `cpack --config build/release/CPackConfig.cmake -B build`.
# pip installs the component `common` too, into its environment.
include(GNUInstallDirs)
install(TARGETS kestrel)
install(DIRECTORY examples vehicles scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel USE_SOURCE_PERMISSIONS
  COMPONENT common PATTERN __pycache__ EXCLUDE)
install(PROGRAMS scripts/shards.sbatch DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel COMPONENT common)
# What a firmware build needs, laid out as in the source: see docs/porting.md.
set(firmware DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel/src COMPONENT common)
install(DIRECTORY src/can src/protocol src/firmware ${firmware} FILES_MATCHING PATTERN *.?pp PATTERN canely EXCLUDE)
install(DIRECTORY src/node src/vehicle ${firmware} FILES_MATCHING PATTERN *.hpp)
install(DIRECTORY src/api src/vehicle ${firmware} FILES_MATCHING REGEX "/(kestrel.hpp|vehicle.cpp)$")
install(DIRECTORY port DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel COMPONENT common
  FILES_MATCHING PATTERN *.?pp PATTERN record_tape.cpp EXCLUDE PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/kestrel COMPONENT common)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/kestrel COMPONENT common)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME kestrel)
set(CPACK_PACKAGE_CONTACT "The Kestrel developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Fault-tolerant real-time broadcast on dual CAN buses")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The protocol stack, a bit-level simulator, a promise checker and timing analysis.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS libnats3.4)  # which a pool loads
set(CPACK_DEBIAN_PACKAGE_SUGGESTS nats-server)
set(CPACK_STRIP_FILES ON)
include(CPack)
