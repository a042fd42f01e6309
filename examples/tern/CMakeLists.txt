# Builds by itself against an installed Kestrel, and as a part of Kestrel's own build.
cmake_minimum_required(VERSION 3.25)
project(Tern CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(Kestrel REQUIRED)
endif()
add_executable(tern main.cpp)
target_link_libraries(tern PRIVATE Kestrel::Kestrel)
