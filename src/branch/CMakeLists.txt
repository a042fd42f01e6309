kestrel_folder(branch kestrel_sim)
