#include "cli/completion.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace waybill {
namespace {

// Each script defines _waybill_list, which prints a context's words and fails if it is unknown.
constexpr std::string_view kBashScript = R"script(# bash completion for waybill

_waybill_list() {
  case $1 in
@CASES@  *) return 1 ;;
  esac
}

_waybill() {
  local context=waybill current=${COMP_WORDS[COMP_CWORD]} index choices word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ $word != -* ]] && _waybill_list "$context $word" >/dev/null || break
    context+=" $word"
  done
  # bash splits --flag=value into three words.
  index=$((COMP_CWORD - 1))
  if [[ $current == = ]]; then current=; elif [[ ${COMP_WORDS[index]} == = ]]; then ((index--)); fi
  word=${COMP_WORDS[index]}
  if [[ $word == --* ]] && _waybill_list "$context $word" >/dev/null; then
    context+=" $word"
  elif [[ $current == -* ]]; then
    context+=' -'
  fi
  choices=$(_waybill_list "$context")
  mapfile -t COMPREPLY < <(compgen -W "$choices" -- "$current")
  [[ -n $choices ]] || compopt -o default
}

complete -F _waybill waybill
)script";

constexpr std::string_view kZshScript = R"script(#compdef waybill

_waybill_list() {
  case $1 in
@CASES@  *) return 1 ;;
  esac
}

_waybill() {
  local command=waybill flag=${words[CURRENT-1]} word
  local -a choices
  for word in "${(@)words[2,CURRENT-1]}"; do
    [[ $word != -* ]] && _waybill_list "$command $word" >/dev/null || break
    command+=" $word"
  done
  compset -P 1 '--*=' && flag=${IPREFIX%=}
  if [[ $flag == --* ]] && _waybill_list "$command $flag" >/dev/null; then
    command+=" $flag"
  elif [[ $PREFIX == -* ]]; then
    command+=' -'
  fi
  choices=(${(f)"$(_waybill_list $command)"})
  if (($#choices)); then _describe word choices; else _files; fi
}

# The file is either loaded from fpath as the function's body, or sourced.
if [[ ${funcstack[1]} == _waybill ]]; then _waybill "$@"; else compdef _waybill waybill; fi
)script";

constexpr std::string_view kFishScript = R"script(# fish completion for waybill

function _waybill_list
  switch $argv[1]
@CASES@  case '*'; return 1
  end
  return 0
end

function _waybill
  set -l words (commandline --current-process --tokenize --cut-at-cursor)
  set -l current (commandline --current-token --cut-at-cursor)
  set -l context waybill
  for word in $words[2..]
    string match --quiet -- '-*' $word; and break
    _waybill_list "$context $word" >/dev/null; or break
    set context "$context $word"
  end
  set -l flag $words[-1]
  set -l prefix (string match --regex -- '^--[^=]*=' "$current")
  test -n "$prefix"; and set flag (string trim --right --chars = -- $prefix)
  if string match --quiet -- '--*' $flag; and _waybill_list "$context $flag" >/dev/null
    set context "$context $flag"
  else if string match --quiet -- '-*' "$current"
    set context "$context -"
  end
  set -l choices (_waybill_list $context)
  set -l value (string replace --regex -- '^--[^=]*=' '' "$current")
  set -q choices[1]; or set choices (__fish_complete_path $value)
  string join \n -- "$prefix"$choices
end

complete --command waybill --no-files --arguments '(_waybill)'
)script";

struct Shell {
  std::string_view name;
  std::string_view script;
  std::string_view case_format;  // Of a context and its command.
  std::string_view word_format;  // Of a word and its description.
};

constexpr auto kShells = std::to_array<Shell>({
    {"bash", kBashScript, "  {}) {} ;;\n", "{}"},
    {"zsh", kZshScript, "  {}) {} ;;\n", "{}:{}"},
    {"fish", kFishScript, "  case {}; {}\n", "{}\t{}"},
});

// The three shells read this alike.
std::string QuoteWord(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", R"('"'"')"}, {"\\", R"('"\\"')"}}) + "'";
}

}  // namespace

std::vector<std::string> ListCompletionShells() {
  std::vector<std::string> names;
  names.reserve(kShells.size());
  for (const Shell& shell : kShells) names.emplace_back(shell.name);
  return names;
}

std::string FormatCompletionScript(const std::string& shell_name, const CompletionTable& table) {
  const Shell& shell = *std::ranges::find(kShells, shell_name, &Shell::name);
  std::string cases;
  for (const auto& [context, words] : table) {
    std::string command = words.empty() ? "true" : R"(printf '%s\n')";
    for (const CompletionWord& word : words) {
      command += ' ' + QuoteWord(fmt::format(fmt::runtime(shell.word_format), word.text,
                                             word.description));
    }
    cases += fmt::format(fmt::runtime(shell.case_format), QuoteWord(context), command);
  }
  return absl::StrReplaceAll(std::string(shell.script), {{"@CASES@", cases}});
}

}  // namespace waybill
