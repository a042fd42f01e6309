kestrel_folder(provenance kestrel_record nettle)
set_source_files_properties(provenance.cpp PROPERTIES COMPILE_DEFINITIONS KESTREL_VERSION="${PROJECT_VERSION}")
