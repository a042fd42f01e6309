kestrel_folder(deploy kestrel_protocol kestrel_vehicle xxhash)
target_link_libraries(kestrel_deploy PRIVATE kestrel_analysis)  # see proved_room.hpp
if(TARGET deploy_test)
  target_link_libraries(deploy_test PRIVATE kestrel_disk kestrel_wire)
endif()
