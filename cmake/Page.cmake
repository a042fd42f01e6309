find_path(DYGRAPHS_DIR dygraph.min.js PATHS /usr/share/javascript/dygraphs)
if(NOT DYGRAPHS_DIR)
  message(FATAL_ERROR "libjs-dygraphs is missing. Run scripts/setup, or set DYGRAPHS_DIR.")
endif()

# kestrel_page(TARGET part...) compiles this folder's page.html into the target, as the string in page.inc. Each
# part, such as style.css, takes the place of its mark, such as @style_css@. Every page has the charts' library.
function(kestrel_page target)
  foreach(part page.html ${DYGRAPHS_DIR}/dygraph.min.js ${DYGRAPHS_DIR}/dygraph.min.css ${ARGN})
    cmake_path(ABSOLUTE_PATH part NORMALIZE)
    cmake_path(GET part FILENAME name)
    string(MAKE_C_IDENTIFIER ${name} name)
    file(READ ${part} ${name})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${part})
  endforeach()
  string(CONFIGURE "${page_html}" page @ONLY)
  file(CONFIGURE OUTPUT page.inc CONTENT "R\"kestrel(@page@)kestrel\"" @ONLY)
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
