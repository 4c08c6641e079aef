# The vectors of a real set, which --set vector_set=PREFIX names.
extends: local
vector_set: ""
