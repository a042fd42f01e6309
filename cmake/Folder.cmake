# kestrel_test(NAME) gives ctest the program NAME_test in shards, so that one slow program can use many cores.
# Each shard has a results file of its own: GoogleTest's way of choosing a free name is not safe in parallel.
function(kestrel_test name)
  set(shards 8)
  if(name MATCHES "^(wire|campaign)$")
    set(shards 31)  # they are the slowest. A prime keeps a test's slowest parameter from meeting the next test's.
  endif()
  math(EXPR last "${shards} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}.${shard}
             COMMAND ${name}_test --gtest_output=xml:${PROJECT_BINARY_DIR}/results/${name}.${shard}.xml)
    set_property(TEST ${name}.${shard} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${shards} GTEST_SHARD_INDEX=${shard})
    if(name MATCHES "^(adversary|campaign|wire)$")
      set_property(TEST ${name}.${shard} PROPERTY COST 1000)  # they have the longest tests, so they start first
    endif()
  endforeach()
endfunction()

# kestrel_one_unit(TARGET) compiles its files together, since most of a file's time goes on the headers that they
# share (journal/build-time.md). So no two files of a folder may keep the same name to themselves.
option(KESTREL_UNITY "Compile each folder as one unit" ON)
function(kestrel_one_unit target)
  if(KESTREL_UNITY)
    set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
  endif()
endfunction()

# kestrel_folder(NAME dependency...) builds src/NAME as kestrel_NAME, and tests/NAME/*.cpp as NAME_test.
function(kestrel_folder name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(kestrel_${name} STATIC ${sources})
  set_target_properties(kestrel_${name} PROPERTIES LINKER_LANGUAGE CXX)
  kestrel_one_unit(kestrel_${name})
  target_include_directories(kestrel_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(kestrel_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY kestrel_libraries kestrel_${name})

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(tests AND BUILD_TESTING)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE kestrel_${name} GTest::gmock GTest::gtest_main)
    target_compile_definitions(${name}_test PRIVATE KESTREL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_compile_options(${name}_test PRIVATE -Wno-missing-field-initializers)  # a test names only what it needs
    kestrel_test(${name})
  endif()
endfunction()
