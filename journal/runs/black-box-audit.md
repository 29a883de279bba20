# The black-box audit
