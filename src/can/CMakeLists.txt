kestrel_folder(can)
target_compile_definitions(kestrel_can PRIVATE KESTREL_KEEP_CLEARED)
# A test replaces one of its files.
set_target_properties(kestrel_can PROPERTIES UNITY_BUILD OFF)
