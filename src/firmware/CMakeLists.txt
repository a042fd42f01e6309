kestrel_folder(firmware kestrel_protocol kestrel_vehicle)
if(TARGET firmware_test)
  target_link_libraries(firmware_test PRIVATE kestrel_deploy kestrel_disk kestrel_wire)
endif()
