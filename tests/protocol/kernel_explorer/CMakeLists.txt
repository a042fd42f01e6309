# The library lacks the kernel, so that tests/system/test_kernel.py can link it with broken ones.
add_library(kernel_explorer_parts STATIC founding.cpp main.cpp rounds.cpp world.cpp)
target_include_directories(kernel_explorer_parts PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(kernel_explorer_parts PUBLIC fmt::fmt)
set_target_properties(kernel_explorer_parts PROPERTIES ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

set(kernel ${PROJECT_SOURCE_DIR}/src/protocol/core/kernel)
add_executable(kernel_explorer ${kernel}/eras.cpp ${kernel}/voter.cpp)
target_link_libraries(kernel_explorer PRIVATE kernel_explorer_parts)
