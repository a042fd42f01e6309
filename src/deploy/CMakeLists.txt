kestrel_folder(deploy kestrel_protocol kestrel_vehicle xxhash)
if(TARGET deploy_test)
  target_link_libraries(deploy_test PRIVATE kestrel_disk kestrel_wire)
endif()
