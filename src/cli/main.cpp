#include "cli/flags/command_line.h"

int main(int argc, char** argv) { return waybill::RunCommandLine(argc, argv); }
