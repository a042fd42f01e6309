add_executable(record_tape record_tape.cpp)
target_link_libraries(record_tape PRIVATE kestrel_sim)
target_include_directories(record_tape PRIVATE ../src/api)
