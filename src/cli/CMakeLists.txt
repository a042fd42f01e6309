# The program. It links every other folder, and each *_command.cpp lists itself (command.hpp).
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(kestrel ${sources})
kestrel_one_unit(kestrel)
set_source_files_properties(main.cpp PROPERTIES COMPILE_OPTIONS -O1)
get_property(libraries GLOBAL PROPERTY kestrel_libraries)
target_link_libraries(kestrel PRIVATE ${libraries})
