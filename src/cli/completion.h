// Shell completion scripts. They are static, so completing a word starts no process.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace waybill {

struct CompletionWord {
  std::string text;
  std::string description;
};

// The words that can follow in each context:
//   "waybill local"        a command's subcommands, or the choices of its first argument
//   "waybill get -"        its flags
//   "waybill get --order"  the choices of a flag that takes a value
// In a context without words, the shell completes file names.
using CompletionTable = std::map<std::string, std::vector<CompletionWord>>;

std::vector<std::string> ListCompletionShells();
// shell_name is one of ListCompletionShells.
std::string FormatCompletionScript(const std::string& shell_name, const CompletionTable& table);

}  // namespace waybill
