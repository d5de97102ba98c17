# Ids that are text
