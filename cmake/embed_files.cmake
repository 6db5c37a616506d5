# Usage: cmake -DFILES=LIST -DOUTPUT=PATH -P embed_files.cmake
# Writes one initializer, {"name", "content"sv}, for each file.
set(text "")
foreach(path IN LISTS FILES)
  cmake_path(GET path FILENAME name)
  file(READ ${path} content HEX)
  string(REGEX REPLACE ".." "\\\\x\\0" content "${content}")
  string(APPEND text "{\"${name}\", \"${content}\"sv},\n")
endforeach()
file(WRITE ${OUTPUT} "${text}")
