kestrel_folder(campaign kestrel_sim kestrel_branch kestrel_shard kestrel_analysis kestrel_adversary kestrel_junit kestrel_provenance kestrel_pool xxhash)

# A program of its own, because it replaces can::fragile.
if(BUILD_TESTING)
  add_executable(unguarded_test ${PROJECT_SOURCE_DIR}/tests/campaign/unguarded/unguarded_test.cpp)
  target_link_libraries(unguarded_test PRIVATE kestrel_campaign GTest::gmock GTest::gtest_main)
  target_compile_definitions(unguarded_test PRIVATE KESTREL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  kestrel_test(unguarded)

  add_executable(aim_misreading ${PROJECT_SOURCE_DIR}/tests/misreadings/aim_misreading.cpp)
  target_link_libraries(aim_misreading PRIVATE kestrel_campaign)
  target_compile_definitions(aim_misreading PRIVATE KESTREL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
endif()
