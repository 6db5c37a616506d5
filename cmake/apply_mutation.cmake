# Writes OUTPUT_PATH: SOURCE_PATH with the pattern in MUTATION_DIRECTORY replaced.
file(READ ${SOURCE_PATH} source)
file(READ ${MUTATION_DIRECTORY}/pattern.txt pattern)
file(READ ${MUTATION_DIRECTORY}/replacement.txt replacement)
string(STRIP "${pattern}" pattern)
string(STRIP "${replacement}" replacement)

string(FIND "${source}" "${pattern}" first_offset)
string(FIND "${source}" "${pattern}" last_offset REVERSE)
if(first_offset EQUAL -1 OR NOT first_offset EQUAL last_offset)
  message(FATAL_ERROR
    "${SOURCE_PATH} must contain \"${pattern}\" exactly once; update cmake/mutations.cmake")
endif()
string(REPLACE "${pattern}" "${replacement}" source "${source}")
file(WRITE ${OUTPUT_PATH} "${source}")
