# The page is compiled in, as one string, so that a master needs no files to serve it.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
  page/index.html page/script.js page/style.css)
file(READ page/index.html html)
file(READ page/script.js script)
file(READ page/style.css style)
string(CONFIGURE "${html}" page @ONLY)
file(CONFIGURE OUTPUT status_page.html.inc CONTENT "R\"page(@page@)page\"" @ONLY)

add_library(poolkv_admin STATIC
  clear.cc event_follower.cc event_stream.cc fence_delay.cc json.cc namespaces.cc order.cc order_files.cc
  problems.cc recovery.cc roll_call_text.cc session.cc status.cc status_page.cc upgrade.cc warnings.cc)
target_include_directories(poolkv_admin PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(poolkv_admin PUBLIC poolkv_protocol poolkv_service
                                   PRIVATE poolkv_census nlohmann_json::nlohmann_json)
