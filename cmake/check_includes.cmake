# Usage: cmake -DDIRECTORY=PATH -DALLOWED_LAYERS=LIST -P check_includes.cmake
# Fails if a file below DIRECTORY includes a header of any other layer.
file(GLOB_RECURSE paths ${DIRECTORY}/*.cpp ${DIRECTORY}/*.h)
list(JOIN ALLOWED_LAYERS "|" allowed_pattern)
foreach(path IN LISTS paths)
  file(STRINGS ${path} includes REGEX "^#include \".*/")
  list(FILTER includes EXCLUDE REGEX "^#include \"(${allowed_pattern})/")
  if(includes)
    message(SEND_ERROR "${path} has ${includes}, but its layer depends only on ${ALLOWED_LAYERS}")
  endif()
endforeach()
