kestrel_folder(can)
# A test replaces one of its files.
set_target_properties(kestrel_can PROPERTIES UNITY_BUILD OFF)
