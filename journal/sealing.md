# Sealed data links
