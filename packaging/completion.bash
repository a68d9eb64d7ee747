# shellcheck shell=bash
# Completes weir's commands and options from its --help, and anything else as a file's name.

_weir() {
  local command=("${COMP_WORDS[0]}") word commands
  while commands=$("${command[@]}" --help 2>/dev/null | sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p')
    word=${COMP_WORDS[${#command[@]}]}
    ((${#command[@]} < COMP_CWORD)) && grep -qxF -- "$word" <<<"$commands"
  do
    command+=("$word")
  done
  local choices=$commands
  if [[ $2 == -* ]]; then
    choices=$("${command[@]}" --help 2>/dev/null | sed -n 's/^  \(-.,\)\?\(--[a-z-]*\).*/\2/p')
  fi
  mapfile -t COMPREPLY < <(compgen -W "$choices" -- "$2")
}

complete -o default -F _weir weir
