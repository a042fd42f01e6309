find_path(NATS_INCLUDE_DIR nats/nats.h REQUIRED)
kestrel_folder(pool kestrel_store kestrel_shard kestrel_provenance gnutls xxhash ${CMAKE_DL_LIBS})
# The client is not linked: see nats_library.hpp.
target_include_directories(kestrel_pool SYSTEM PRIVATE ${NATS_INCLUDE_DIR})
